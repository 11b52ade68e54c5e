# F161: a catalog of over 1,021 records could not be restored

**Found by** the recovery tester.

**Symptom.** Every restore failed with "transaction has 1026 keys". The backup itself was intact.

**Cause.** The command filled each batch up to the store's limit of 1,024 keys, and the request guard of F1 added two. The largest
revocation exceeded the limit in the same way.

**Fix.** The store takes 4,096 keys. A first fix made the command's batches smaller, which left out the commands of earlier releases. The
batch is now fixed at 1,023 records, which every release accepts. The other guarded transactions have room: a batch of admissions has at
most 768 keys, one of ended runs 384, and `gc`, `delete`, tags and commits fewer than ten. An outcome adds at most one version, of under 64
KiB, or a revocation's token IDs.

**Test.** `test_restore_of_more_records_than_one_transaction_holds` and
`test_revocation_of_the_most_users_with_many_node_tokens_fits_in_one_transaction` in `tests/faults/test_restore_faults.py`.

**Remains.** One revocation of users who have over about 3,300 `node` tokens together, other than those revoked by ID, is refused whole, with the limit in its message.

The expected failure is `test_user_with_thousands_of_node_tokens_is_revoked`, with 4,160 tokens.

## The remedy failed too

Revoking some of the tokens by ID first, as the README advises, did not help: the user's revocation wrote their records again. It now leaves out the IDs that the store has, at the cost of one more read.
`test_user_is_revoked_after_thousands_of_its_node_tokens` failed with "transaction has 4165 keys" before.

## Attempts

The IDs were committed in batches of 4,000 before the transaction that has the request's outcome (8 lines). **It works, but was not landed.** With `pytest --runxfail`, the expected failure passed.
A revocation is then no longer atomic, and the limit only moves: the outcome lists every ID in a transaction of at most 1 MiB. Beyond about 50,000 tokens, by calculation, a request would be refused after most of it had taken effect.

Any tester, reviewer or developer that this file credits was a model.
