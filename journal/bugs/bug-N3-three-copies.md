# N3: three gaps with three copies

**Found by** a model tester, before 2fda4512, and then only documented.

1. With two machines left, a drain was accepted and never ended. **Fixed:** a group needed `copy_count` reconciled owners to settle, and now needs one for each of its homes if its sources are draining and on an owner's machine.
   The first fix lacked that condition, and deleted independent third copies (F681).
   The test is `tests/unit/test_migration.py::test_drain_with_two_of_three_copies_ends_unless_it_removes_an_independent_one`.
2. If two nodes return empty before they count as dead, chunks with one copy get no priority. **Open, not attempted,** and without a test: a node orders its groups by the placement, which shows no such loss.
3. While a machine is dead, the status undercounts missing third copies. It is still `degraded`. **Open, not attempted,** and without a test.
