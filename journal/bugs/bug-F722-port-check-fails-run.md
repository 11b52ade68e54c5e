# F722: a port check fails a run that has read a Zarr 2 array

**Found by** a model. A connection that closes without a request gives 69 once aiohttp has read such an array through the gateway. The fix of N20 caused it.

**Cause.** That is how aiohttp's timeout before its request looks.

**Open,** without a test. Counting only connections that were open for a while would miss a total timeout that expires just after the connection.
