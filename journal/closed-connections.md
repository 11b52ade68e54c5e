# A traceback for a closed connection

**Problem.** A rejoining replica once logged a traceback about a closed connection, which failed a test's teardown (F496). The log was lost.

**Search.** A script sent requests to a local cluster and closed each connection early, with FIN or RST.

| Setting | Tracebacks |
|---|---|
| Loopback, a serving replica, also paused while the requests arrived | 0 |
| TLS | 134 |
| Loopback, a replica that is killed and rejoins every few rounds | 9; 0 after the fix |

All were `RuntimeError("Connection closed.")` from aiohttp's `StreamReader`. aiohttp gives a request's body a `ConnectionError` only if the connection ends
while its handler runs. A read that begins after an earlier disconnect raises the `RuntimeError`.

**Wrong guess.** A streamed response. It raises `ConnectionError`, which was handled.

| Option | Verdict |
|---|---|
| Catch it in `read_message` | Misses the store's peer endpoint, which reads its own body |
| Catch it in the middleware | Misses aiohttp's discarding of an unread body, after the handler has returned. The test fails there too |
| Filter aiohttp's logger, which already omits malformed requests | **Chosen.** Any other exception of a handler is still logged |

**Test.** `tests/unit/test_closed_connections.py` disconnects at each of the first ten iterations of the event loop, for three kinds of handler.

**A second cause, which is probably F496 itself.** The search above had ruled out a write to a closed uvloop transport, wrongly. A later full test run logged just that
(`RuntimeError: ... the handler is closed`) when a replica's disk recovered, and the replica closed its listener to start again. `Listener.close` cancelled
the tasks that were accepting connections. uvloop then closes such a transport without calling `connection_lost`, and its `is_closing` stays false, so aiohttp answered a request that had
already arrived. The listener now lets those tasks finish and aborts their transports. A filter would have hidden the traceback, and left the protocol unaware of the end.
`tests/unit/test_listener.py` closes the listener at each of the first eight iterations after a connection.
