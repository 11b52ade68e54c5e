# F413: a killed `pinch mount` keeps markers without their mapped rows (open)

**Found by** the tester of the mount's fixes. All processes of a job got SIGKILL. The requeued job trusted 13 markers whose rows were zeros, and summed 48128 for 61440, with status 0.

**Cause.** A mapping's dirty pages reach the server only at `msync`, `munmap` or the kernel's writeback. The output of `pinch mount` stays valid after a kill.

**Test.** `tests/integration/test_mount_command.py::test_killed_mount_keeps_no_marker_without_its_mapped_row`, a strict expected failure:
`tests/support/writeback.py` delays any writeback that the server has not requested.

## Attempts

- A writeback of all open files each second. The tester's script still summed 60416, and each pass drops those files' cached pages.
- Marking the output as unfinished until the stop, as for late writes. The script summed 61440, but a kill then moves a whole session's output aside, which is documented to stay.
  All six cases of `pytest tests/integration/test_output_integrity.py -k killed_mount_leaves` failed.

Doing that only while a file is open for writing has the same result for any session with a log, since FUSE does not tell the server of a mapping.

Any tester, reviewer or developer that this file credits was a model.
