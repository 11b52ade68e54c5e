# Polars's `head` got 69 without any fault

Known since the last round. With Polars 2.2, `filter(...).head()` gave 69 in 6 of 6 runs, and with the fix in none of 6.

**Cause.** Polars cancels the requests that it no longer needs, which leaves the same packets as a timeout.

**Fix.** A client that names itself Polars may leave a request within 5 s of sending it, by the kernel's clock. Polars raises after a failed request, and has no fill values.
The same allowance for every client was rejected: aiohttp's total timeout can expire just after a request is sent.

**What remains.** Zarr 2's `LRUStoreCache`, fsspec's retries and its listing of unusual names still give 69 over `{http}`. journal/gateway.md has the rules that were tried for them, each of which let wrong values pass.

**Test.** `tests/integration/test_gateway_runs.py::test_polars_may_cancel_a_request_soon`.
