# F411: a run's output had markers without their mapped rows (partly fixed)

**Found by** the tester of the mount's fixes. Two workers filled a mapping and created a marker for each row. After SIGTERM and then SIGKILL, the state at the run's end had markers for rows of zeros.

**Cause.** The server accepted changes during its final writeback. A page that was written behind that pass belonged to the late writes, which the kill discards, but its marker did not.

**Fix.** During that writeback, requests that change a directory or open a file for writing wait, and then count as late writes.

**Test.** `tests/integration/test_late_writes.py::test_output_at_the_run_s_end_has_no_marker_without_its_mapped_row`. Its case `open file` is a strict expected failure:
`tests/support/writeback.py` delays any writeback that the server has not requested.

**Cost.** They fail with `EROFS` if the writeback exceeds 18 s. They [share one server thread](bug-F426-writeback-waiters-exhaust-threads.md).

## Proof

A marker that is written to a file that is already open remains. If it goes through a mapping, the server gets it only in the same writeback, in the order of pages and not of stores.

## Attempts

A `write` to an open log was made to wait too. It holds a page lock that the writeback needs, so the tester's script, with a log in place of the marker files, hung for the 18 s and got `EROFS`, in both of two runs.

Any tester, reviewer or developer that this file credits was a model.
