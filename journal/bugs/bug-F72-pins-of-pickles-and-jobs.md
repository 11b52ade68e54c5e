# Pickles and submitted jobs lost the run's version

**Found by.** The handles tester.

**Symptom.** A pickled `fsspec.open` file, mapper or store read version 2 in a run of version 1. One with a tag failed once the tag had
moved. A submitted job failed with 69, or read the latest version.

**Cause.** A pickle had only the labels that its own instance had read. Handles ignored `PINCH_VERSION`, and took an unreachable agent
for a dead one.

**Fix.** A pickle carries the agent's whole table, with tags, and first resolves the names in paths that were never read. An unpickled
file system is an instance of its own. `PINCH_PINS` carries the table to jobs; it names its agent, so `env -u PINCH_AGENT -u
PINCH_VERSION` still leaves the run. A process with no launcher among its ancestors starts an agent and reports its own failures. Each pickle costs a round trip to the agent:
0.13 to 0.44 ms in all, as the mean of 1,000 on a busy machine. The environment cannot carry a pin that only another process of the run has made since the
submitter's last open.

F143 later restricted these pins to the unpickled object.

**Test.** `test_travelling_pins.py`.

**Open.** That job read version 2 of a dataset that a child of the submitter had opened at version 1. The expected failure is `test_submitted_job_reads_a_version_that_only_a_worker_has_opened`.

## Attempts

Each was run with `pytest --runxfail` on that test, and on variants in which the script submits with `subprocess`, with `os.system` or from the shell that has run the child, and a shell under `pinch run` submits.

| Built | Result |
| --- | --- |
| A wrapper of `Popen` refreshes `PINCH_PINS` from the agent | It failed: only the `subprocess` variant read version 1. The test and the other three read version 2 |
| Each process appends its pins to a file in the state directory, named by the agent's address, which jobs read (about 15 lines) | It works where the job shares that directory: the test and all variants passed. With another home directory, all variants read version 2 |

The second was not landed. It is a new stored format that needs a version, an expiry and handling of a read-only or full home directory, and it adds a write to each open.
Storing the pins in the cluster would need no shared directory. It is a new record and a new request, and was not built.

Any tester, reviewer or developer that this file credits was a model.
