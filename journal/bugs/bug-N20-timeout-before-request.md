# A timeout before the request gave Zarr 2 fill values, with status 0

Known since the last round, and reproduced by a model tester with a suspension while the client connects.

**Cause.** The gateway judged only requests. After the suspension, aiohttp connects, and then closes the socket without one.

**Fix.** Once an aiohttp client has requested Zarr 2's metadata, a connection that is closed without any byte fails the run. Other clients open spare connections, so they do not enable that rule.

**Cost.** A port scan of loopback during such a run gives 69.

**What remains.** A timeout before the connection, or after the whole response, leaves no packet. nginx gives the same fill values for the first.

**Tests.** `tests/libraries/test_gateway_timeouts.py::test_timeout_between_connection_and_request_fails_the_run`, and
`tests/libraries/test_served_clients.py::test_timeout_before_the_connection_gives_fill_values_with_any_server`.
