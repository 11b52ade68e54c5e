# F438: `save` accepted an array with a removed chunk if the directory's mtime preceded the run's end

**Found by** a developer, from a tester's lead. With the mtime set back, as by a file server whose clock is behind, `save` published an array without that chunk.

**Cause.** The check of [F393](bug-F393-save-removes-chunks-of-replaced-array.md) compared two machines' clocks.

**Fix.** That of [F425](bug-F425-save-blames-unwritten-chunk.md), which reads no clock.

**Test.** `tests/integration/test_save_outputs.py::test_removed_chunk_is_detected_whatever_the_mtime`.

Any tester, reviewer or developer that this file credits was a model.
