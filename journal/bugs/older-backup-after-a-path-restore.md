# After `restore --path` of a later backup, an older one restored freed data

**Found by** a model as tester.

**Symptom.** A cluster took a backup, enabled the queue or lowered its delay, freed a tree, and took a later backup. In a new cluster, `restore later --path /kept` and then `restore older --path /removed` exited with 0, and created a file without data. After a whole restore of `later`, the second command was refused.

**Cause.** Only a whole restore records the backup's settings, as `inherited_version` and `inherited_delay_s`. `--path` records only `InheritedDeliveries`, which `restore` did not read.

**Fix.** `CheckLaterSettingsAreKnown` refuses another cluster's backup if the inherited release time is later than both the backup's time and the time that the backup has inherited itself. A restore of the same backup therefore passes. If a whole restore has recorded settings that are at least as new as the backup's, the rule for the inherited delay decides as before.

**Rejected.** Without that exception, a cluster that was restored from the latest backup could not get a deleted path from an older one within the delay. To store the settings with `--path` raises their version, and a later whole restore would then not enable the queue. A further field in `InheritedDeliveries` would be exact, but changes the protocol.

**Cost.** After `--path` of a later backup, an older one needs `--accept-freed-data` even if the delay has never changed, or if it is that of a third cluster. The forced restore of an expired backup inherits the present time minus that backup's delay, so the same holds for a backup from before that time with later settings.

**Still open.** If a whole restore has recorded settings that are at least as new as the older backup's, a `--path` of a still later backup with a lower delay goes unnoticed. The inherited time does not show which restore has set it. Below feature version 7, no time is recorded.

A model as tester showed that the exception compares the settings versions of different clusters, so a whole restore of a third cluster's backup also lets the older one pass, as it did before the fix. The header does not name the cluster of its inherited settings.
It also showed three harmless whole restores that are now refused: a third cluster's older backup with a higher settings version, the latest backup after a forced `--path` of an expired one, and a chained cluster's older backup. We kept the fix, since a refusal loses nothing.

**Tests.** `test_older_backup_is_refused_after_a_path_of_a_later_one`, `test_older_backup_within_the_delay_is_accepted_after_a_whole_restore`, `FreedDataCheckTest.LaterInheritedDeliveriesNeedInheritedSettings` and `AcceptsTheDeliveriesThatTheBackupHasInherited`. `test_restored_backup_is_refused_after_a_path_of_a_later_one` is expected to fail.
