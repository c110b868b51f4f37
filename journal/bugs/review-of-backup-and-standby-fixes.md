# Faults in the fixes for backups, standbys and seals

**Found by** a model as tester, within minutes of those fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A standby mirrored freed files of an export that passed the delay during the mirror | Its age was checked only at the start | Again after the last write, and before any removal | `test_mirror_fails_if_the_export_passes_the_delay_meanwhile` |
| The same at any age, if the source's queue was off at the backup | That meant no limit | The delay counts with the queue off too | `test_standby_refuses_an_export_that_is_older_than_the_delay` |
| A backup by 0.3.0 of a restored cluster dropped its inherited deliveries | They had left the settings, which that command copies | Such a backup counts as having freed data until its own time | `test_old_backup_of_a_restored_cluster_keeps_its_inherited_deliveries` |
| A backup with the queue off omitted its search and its warning | A shard that missed the first poll looked empty | The replies of each attempt decide. A skipped shard causes the warning | `test_backup_searches_the_backlog_of_a_shard_that_answers_late` |
| `--merge --keep-going` stopped before the trash if a file blocked a sealed directory | The count of its entries failed | The count comes last, and only after a complete restore | `test_merge_restores_the_trash_although_a_file_blocks_a_sealed_tree` |

A lowered delay [stays open](standby-refuses-its-source.md), with the expected failure `test_standby_refuses_a_file_that_was_freed_at_a_lower_delay`.
