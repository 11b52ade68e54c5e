# A submitted job failed when its submitter exited

**Found by.** The tester of the clients.

**Symptom.** A job that started on its submitter's machine, while that script still ran, ended with "the agent has exited" and status 69.

**Cause.** A handle joined any agent that `PINCH_AGENT` named and that was within reach. Batch systems pass the variable on.

**Fix.** A process starts an agent of its own, with the inherited pins, if a program outside the run has started it: it does not descend
from the script or launcher, and has an ancestor that neither has the variable nor could have adopted an orphan of the run. A step of the
owner's batch job, as under `srun`, still shares the agent and its budget. The address that identifies a run to dask and in pickles
follows the same rule.

**Cost.** Such a job has a cache budget of its own, as on any other machine. Its failure no longer fails the submitter.

**Test.** `test_travelling_pins.py::test_job_on_the_same_machine_outlives_its_submitter`.

Any tester, reviewer or developer that this file credits was a model.
