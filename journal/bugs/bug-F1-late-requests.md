# Replicas executed requests that their clients had abandoned

**Found.** By the history and core testers, and in a review. With one replica paused, a refused `delete` happened later, a tag
vanished or moved back, a finished publish blocked `gc`, and a commit published a deleted version again. Without any fault, a
token created after `revoke --user` was revoked.

**Cause.** Clients hedge and retry every request, and take the first answer. The other copies ran later, against a newer state.

**Fix.** All copies of a call have one `request_id` (`server/metadata/deduplication.py`). The transaction of the effect also
creates the record of the outcome, and a refusal or a no-op commits it before answering. A client that gives up has no outcome
to record. So it first reads the replica's clock and sends a deadline in that clock, after which, or after a disconnection, the
replica starts no transaction. One that has started compares the dataset's or the placement's revision, which a later request
rewrites even if it changes nothing. The client then says that the outcome is unknown. A commit's nonce is recorded too, which
covers publishers of earlier releases.

**Rejected.** A deadline in the client's clock refuses every command of a machine with a wrong clock. Storing whole responses
would put capabilities in the store, and a collection's response can exceed a transaction.

**Admissions.** A batch is one commit of independent transactions, so that duplicates, which the new records turn into
conflicts, cost no further commit. A second attempt compares only the version's record. Earlier promise checks had seen both
problems under load: 14 runs got status 75 because their dataset changed more often than an attempt took, and 24 timed out after
one replica lost power.

**Test.** `tests/faults/test_late_requests.py` records real requests and sends them again to every replica. Also
`tests/unit/test_deduplication.py`.

**Cost.** One more round trip for each change by a command, none for a run. A refusal needs a commit. One small record for each
request, kept for at least 7 days.

**Limits.** A replica of an earlier release ignores the ID. The end of a run has no deadline, since a worker exits without
waiting for it.

Any tester, reviewer or developer that this file credits was a model.
