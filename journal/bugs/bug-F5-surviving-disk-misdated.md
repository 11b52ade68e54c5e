# F5: a restore took a surviving disk for current

**Found by** the operator tester.

**Symptom.** One replica was down while a version was published and backed up, and the other two then lost their disks. `restore FILE` said
"omit FILE", and `restore` reported the old records "as of" the current time. After `allow-gc`, `gc` destroyed a version that the backup had.

**Cause.** The survivor's records were dated by their export, and never compared with the backup.

**Fix.** A backup records the store's revision, and the survivor's is that before its recovery. The backup is used unless the survivor has a
later generation or revision. For a backup of an earlier release, which has no revision, the datasets' next version numbers decide. No clocks
are compared. Without a file, the records are dated by their newest version, in the output and in the hold on `gc`.

**Tests.** `test_surviving_disk_yields_only_to_a_later_backup` and `test_restore_dates_a_surviving_disk_by_its_newest_version` in
`tests/faults/test_restore_faults.py`.

**Cost.** The backup has one more field, which earlier releases ignore.

Any tester, reviewer or developer that this file credits was a model.
