# A publisher that was cut off ignored `--timeout`

**Found.** By the tester of the request record. With `--timeout 5` it exited after 174 s.

**Cause.** A request to a silent node was abandoned only when the cluster declared the node dead, which a publisher that is
cut off never learns.

**Fix.** It gives up if no metadata replica answers and no request ends in two halves of the timeout. A deadline on each
request was rejected, since it would fail a slow link.

**Test.** `tests/unit/test_uploader.py::test_publisher_that_is_cut_off_gives_up`.

Any tester, reviewer or developer that this file credits was a model.
