# F567: every small worker failed under conda-forge's Python

**Found by** a model tester.

**Symptom.** Below 1 GiB, each run exited with 69.

**Cause.** That build lacks `preadv2`, and raises NotImplementedError, which only one of three callers caught.

**Fix.** All three call `linux.read_cached`, which raises an OSError. Likewise, both callers of `os.closerange`, which in that build calls `close` for each number up to the limit, now close the descriptors that exist.

**Cost.** Under that Python, the disk tier has direct I/O, as on a larger worker.

**Test.** `integration/test_small_worker.py`, which `scripts/test_environment` also runs under each Python.
