# `pinch serve` did not report clients that it had left without data

Known since the last round, and reproduced by a model tester. After a stall or a stop, Zarr 2 returned fill values, and every process exited with 0.

**Cause.** Only a run's gateway tracked abandoned requests.

**Fix.** Both gateways use one tracker. `pinch serve` logs an abandoned request at once, and exits with 69 after one, after a stop during a response, or after a stop
while a client is connected and Zarr 2's metadata was requested. A stop that waits for the clients was rejected: browsers and boto3 keep idle connections indefinitely.

**What remains.** The server cannot change the client's status. A client without a connection gets fill values after the stop, as it does from nginx.

**Tests.** `tests/libraries/test_served_clients.py`.
