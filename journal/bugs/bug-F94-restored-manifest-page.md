# F94: a returning node answered one request with 200

**Found by** `test_returning_node_is_not_counted_and_denies_nothing_until_reconciled[rolled back]`, under load. The test was wrong.

**Cause.** The test required 503 for every chunk that the node lacks, manifest pages included. But the audit writes a page that no storage node has back
from the metadata replica's copy. Polling showed it: 503 for all chunks for 5 s, and then 200 for the page alone. Under load the test's requests came after that.

**Fix.** Data chunks must still give 503. A page must give 503 or its verified content, so 404 and wrong bytes fail as before.

Any tester, reviewer or developer that this file credits was a model.
