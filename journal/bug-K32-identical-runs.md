# K32: a changed run was refused as identical, and a replacement agent counted blocks twice

**Found by** the authors of both mechanisms, who recorded them as limits.

**Counted twice.** Fixed with [K28](bug-K28-background-fetch-count.md). Test: `integration/test_mount_command.py::test_replacement_agent_continues_the_max_fetch_count`.

**Refused on a guess.** The scan before a refusal saw only named files and two directories, and a first fix added package records. But at admission, a run
whose database or unnamed file has changed looks exactly like one whose input has not, so no rule can refuse only the second.

**Fix.** The refusal is removed, with the scan and the input key of traces. Every run is admitted, and `--max-fetch` applies to what it really reads.

**Test.** `integration/test_identical_runs.py`, whose case of an unnamed file was refused before. It no longer depends on a trace's upload, so it runs the unchanged program.

**Cost.** A job that is resubmitted unchanged fetches up to its limit again, and stalls for `--stall-timeout` before it exits with 69, not 75.
