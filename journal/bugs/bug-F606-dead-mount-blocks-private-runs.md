# F606: a killed run without a namespace blocks a user's private runs

**Found by** a model. Without root, each later private run of that version exits with 75 until `fusermount3 -u`.

**Cause.** `version_paths.py` removes the dead mount after it has entered a user namespace, in which inherited mounts are locked.

**Open, not attempted,** and without a test. The mount must be removed before the namespace is entered.
