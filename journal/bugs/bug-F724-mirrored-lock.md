# F724: a mirror's leftover lock file refuses successful results

**Found by** a model. A copy that deletes nothing keeps the `.pinch-lock-*` file of a run that was live at an earlier copy. The fixes of F540 and F624 caused it.

**Cause.** The file's presence is the only record of a killed run.

**A limit.** The refusal is safe, and an import's error now names the file and its removal, as that of a publish does.
