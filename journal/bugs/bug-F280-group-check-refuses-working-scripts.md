# F280: the check for `sg` and `newgrp` refused scripts that work

**Found by** the tester of the mount's fixes. A regression of [F235](bug-F235-other-group-finds-no-files.md): `sg G -c "mkdir x" && cat $PINCH_DATA/value`, a
finished here-document of `newgrp`, a message and a docstring each gave status 2.

**Cause.** The patterns matched inside strings, and took the rest of the line or of the file as the inner command.

**Fix.** The text is split into shell words. Only an unquoted `sg` or `newgrp` counts, with its own arguments and its here-document or here-string.

**Test.** `unit/test_group_changes.py`.

**Cost.** A group change inside a quoted string of a script, as in `os.system("sg ...")` or `"$(sg ...)"`, is not seen. It belongs to what remains of F235.

Any tester, reviewer or developer that this file credits was a model.
