# F631: a run can read a quarter more than `--max-fetch`

**Found by** a model. The checker saw 6,422,528 distinct bytes under a limit of 6,249,855.

**Cause.** The fix of F572 lets readahead that may be untouched pass the limit, up to a quarter of it. The checker's rule was widened by as much for mappings, buffered mounts and small files.

**Open,** without a test. The earlier behaviour failed runs that had read less than their limit.
