# F681: with three copies and two machines, every third copy is deleted

**Found by** a model that reviewed the fix of N3, which caused it. It was never released. After a replacement started on an existing machine, the drain ended, and each chunk had two copies.

**Cause.** A group with two homes settled with two owners, and dropped all of its sources.

**Fix.** It does so only if each source is draining and on the machine of an owner.

**Test.** `tests/unit/test_migration.py::test_drain_with_two_of_three_copies_ends_unless_it_removes_an_independent_one`
