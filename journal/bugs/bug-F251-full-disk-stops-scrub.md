# F251: on a full disk, the scrub repeated its first 10 s for ever

**Found by** the core tester.

**Symptom.** A chunk with silent damage was never found.

**Cause.** The failure to save the position ended the pass, and the next one read the old position from the disk.

**Fix.** The position lives in memory. The file serves only a restart, so a lack of space for it is ignored.

**Test.** `tests/unit/test_scrub_position.py`.

Any tester, reviewer or developer that this file credits was a model.
