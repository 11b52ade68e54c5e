# A zip import changed names

**Found.** By the operator tester. `Müller` from Info-ZIP became `M├╝ller`, a Windows archive's directories became parts of flat names, and
every time was 1970.

**Cause.** `zipfile` decodes a name without the UTF-8 flag as CP437, and keeps backslashes. `date_time` was not read.

**Fix.** Such a name keeps its bytes if the archive is from Unix or they are valid UTF-8. A backslash from DOS or Windows separates
directories. The time is taken as UTC.

**Test.** `tests/integration/test_import_archives.py`: `test_zip_member_keeps_its_name_and_time`.

**Cost and limits.** An archive does not name its DOS code page, so any other is still read as CP437.

Any tester, reviewer or developer that this file credits was a model.
