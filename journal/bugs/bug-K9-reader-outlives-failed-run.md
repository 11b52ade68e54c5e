# A reader outlived a failed run

Found by the documents, as a stated limit. A descendant without `PINCH_AGENT` survived the launcher's kill, and Zarr gave it
fill values.

**Cause.** Only that variable identified descendants, and the mount was removed whoever else was reading.

**Fix.** Descendants are found as in [F62](bug-F62-nested-descendants-survive.md). Any other reader keeps the mount of a
failed or killed run, in the background, where reads wait for a new agent.

**Test.** `tests/integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants` and
`test_reader_from_outside_outlives_a_failed_run`.

## Between the failure and the run's end

An outside reader got `EIO` for everything, like the analysis, and zarr 2 took that for absent chunks.

**Fix.** Its lookups, opens and listings succeed if the agent has the manifest pages. Any other request waits for the run's end, after which a new
agent serves it.

**Test.** `tests/integration/test_mount_server.py::test_reader_from_outside_gets_no_error_of_a_failed_run`.

**Cost and remainder.** The analysis may be waiting for that reader, as for a dask worker that has met a lost chunk. Without a timeout, that run would hang
instead of naming the chunk, and Pinch never interrupts an analysis. So 10 s after the first such request, they get `EIO`
(`test_failed_run_ends_although_it_waits_for_a_reader_from_outside`, and an expected failure in `tests/faults/test_mount_limits.py`). If the run's mount
server is killed, they get `ENOTCONN` from the kernel.

## Attempts

Instead of `EIO` after 10 s, the server killed the failed analysis, and the outside reader waited for a new agent. That made
`tests/faults/test_mount_limits.py::test_reader_from_outside_reads_while_a_failed_run_lasts` pass. But when an outside `cksum` had met `--max-fetch`, it was still blocked
after 45 s, with the run long ended, as it would be on a lost chunk. A standing cluster would lose a thread for each such task, although its error goes only to a run that exits with 69. It was not kept.

The third way to end the request, killing the reader, is in [K31](bug-K31-read-waits-forever.md).

## After a kill of a live run's mount server

A review found that an outside reader then gets `ENOTCONN`, and `ENOENT` once the launcher has removed the mount, so `isfile` is false. The run exits with 69.
`tests/faults/test_mount_limits.py::test_reader_from_outside_finds_no_file_absent_after_a_kill_of_the_server` is an expected failure. Three attempts used the guard process of `pinch mount`:

| What was built | What broke |
| --- | --- |
| `serve_run` starts the guard at once | The expected failure still failed. The launcher removes the mount of a failed server |
| Also, `Mount._stop_server` leaves a killed server's mount, and the guard gives `ENOTCONN` to the run's own processes and blocks the others | An analysis that waited for an outside reader, as for a dask worker, had not ended after 20 s. Without the guard, that run exits with 69. The expected failure still failed too |
| The guard starts at once, the launcher leaves the mount, and the guard fails all blocked requests after 10 s, as the server does | At first the reader failed at once, since the launcher kills the guard with the failed run's orphans. Without that kill, the run exited with 69, and the reader blocked for 10.2 s and then found its file absent. The expected failure still failed |

None was kept. Any reply but the file's is an absent chunk to zarr 2, and no reply hangs a run that waits for that reader.

Any tester, reviewer or developer that this file credits was a model.
