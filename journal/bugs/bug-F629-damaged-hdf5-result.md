# F629: a damaged HDF5 result can crash or block its save

**Found by** a model. Of 1,400 files with 1 to 3 random bytes of metadata, 4 crashed libhdf5 and 5 took over 3 s.

**Cause.** The check of references (F536) parses results in the saving process.

**Open, not attempted,** and without a test, since which file crashes depends on the library's version. The check needs a process of its own, and a timeout.
