# F89: a read behind a wrong prefetch timed out on a healthy cluster

**Found by** the stress tester, on a 5 Mbit/s link with a trace of another file.

**Cause.** The stall timeout counted from the start of the wait, although the connection was delivering the responses that were queued ahead.

**Fix.** A connection records when bytes of a successful response last arrived, also in a fetch process. That restarts the timeout of each transfer that it owes.
A source that has already failed the transfer only pauses the timeout. Otherwise a lost chunk would never time out while its other replica serves other reads.

The read still waits for the prefetch. That is slow, but no failure.

**Test.** `unit/test_stall_timeout.py`, and the script `prefetch_fails_read_on_slow_link`.

Any tester, reviewer or developer that this file credits was a model.
