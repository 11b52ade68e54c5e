# F359: a late write was kept after a failed read through a handle

**Found by** the tester of the clients. A background process read a `pinch://` URL after the run's end, skipped the rows that raised, and wrote 2000 for 20000 under `{data}`. `save` published it.

**Cause.** Late writes ([F55](bug-F55-background-writer-cut-off.md)) assumed that no read of such a process fails, which holds only for the mount.

**Fix.** Before it raises such an error, a process connects to a socket of the run's mount server. The server then refuses further late changes, and those since the output directory was last
unlocked are moved aside.

**Test.** `tests/integration/test_late_writes.py::test_no_late_write_follows_a_failed_read_through_a_handle`.

**Cost.** One such failure stops the late writes of all of the run's processes, since any of them may have got its result through a pipe.

Any tester, reviewer or developer that this file credits was a model.
