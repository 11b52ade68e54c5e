# F491: a replica with a damaged `member.json` exited if it started on a full disk

**Found by** the tester of the final record, in which one fault damaged a replica's files and the next restarted it on a full disk. It exited with 2 instead of waiting for space. Nothing was lost. Also at 820a07a.

**Cause.** `MemberDirectory.open` rewrote the damaged file at once, and took the lack of space for a usage error.

**Fix.** That write may fail for lack of space. The file then stays invalid, which means no copy, until the member adopts a copy or reserves a term.

**Test.** `tests/faults/test_store_comparison.py::test_directory_with_a_damaged_member_file_opens_on_a_full_disk`. With the tester's script, the replica now rejoins by itself.

Any tester, reviewer or developer that this file credits was a model.
