# F495: a node without a valid `identity.json` exits if it starts on a full disk

**Found by** the tester of F491's fix, with a replica whose directory was empty or damaged. It exits with 2 at each start until there is space, and then rejoins with nothing lost. Also at 820a07a.

**Cause.** `claim_data_directory` writes the file before the node starts, and `run_node` takes any `OSError` of the first start for a usage error.

**Open, not attempted.** The expected failure is `tests/faults/test_store_comparison.py::test_empty_data_directory_is_claimed_on_a_full_disk`.

Any tester, reviewer or developer that this file credits was a model.
