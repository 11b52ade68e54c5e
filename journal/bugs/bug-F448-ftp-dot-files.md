# F448: an FTP import omitted dot files

**Found by** the operator tester. From vsftpd, the version lacked `.zarray`, with status 0. Also at 820a07a.

**Cause.** Without MLSD, fsspec sends a plain LIST.

**Fix.** `publisher/ftp_listing.py` replaces fsspec's listing. It sends `LIST -a` first.

**Test.** `tests/integration/test_import_ftp.py::test_dot_files_are_imported` and `test_server_without_list_options_is_imported`.

**Cost and limits.** Names that a server hides from every listing are still omitted.

Any tester, reviewer or developer that this file credits was a model.
