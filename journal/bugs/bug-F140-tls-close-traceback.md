# F140: a closed TLS connection logged a traceback

**Found by** reading a replica's log after a test on a loaded machine.

**Symptom.** Twice, a starting replica logged "Fatal error on SSL protocol", with uvloop's `RuntimeError` "the handler is closed". Nothing else failed, but a
healthy cluster should log no error, and the tests fail on any traceback.

**Cause.** uvloop's TLS layer writes a pending record to a transport that has closed. Cancelling a connection at each step of its handshake did not reproduce it.

**Fix.** A node's event loop logs this one case at the debug level.

**Test.** `tests/unit/test_loop_exceptions.py` passes the logged context to the handler.
Its second test reports that context to a node's own event loop, and fails when the loop lacks the handler. No test provokes uvloop itself.

Any tester, reviewer or developer that this file credits was a model.
