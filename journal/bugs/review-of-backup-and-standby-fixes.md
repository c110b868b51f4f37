# Faults in the fixes for backups, standbys and seals

**Found by** a model as tester, within minutes of those fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A standby mirrored freed files if the export passed the delay during the mirror, the source's queue was off at the backup, or its delay was lowered | It trusted the delay of the backup | The acceptance of the source's exports is [reverted](standby-refuses-its-source.md) | `test_standby_refuses_an_export_that_is_older_than_the_delay`, `test_standby_refuses_a_file_that_was_freed_at_a_lower_delay` |
| A backup by 0.3.0 of a restored cluster dropped its inherited deliveries | They had left the settings, which that command copies | Such a backup counts as having freed data until its own time | `test_old_backup_of_a_restored_cluster_keeps_its_inherited_deliveries` |
| A backup with the queue off omitted its search and its warning | A shard that missed the first poll looked empty | The replies of each attempt decide. A skipped shard causes the warning | `test_backup_searches_the_backlog_of_a_shard_that_answers_late` |
| `--merge --keep-going` stopped before the trash if a file blocked a sealed directory | The count of its entries failed | The count comes last, and only after a complete restore | `test_merge_restores_the_trash_although_a_file_blocks_a_sealed_tree` |
| An export on a host whose clock was ahead marked no future `mtime_ns`, so its copy imported freed data | The limit was the later of the cluster's and the host's time | The host's time counts only if the node reports none | `test_export_marks_a_future_mtime_although_its_clock_is_ahead` |
| `restore --step finish --merge` sealed a directory with entries that the backup lacked | Steps omitted the count, since `finish` reads no live file | It reads them for the count | `test_merge_in_steps_seals_only_the_trees_without_further_entries` |

`finish` without `--merge` still seals such a directory after `prepare --merge`, as that test's expected failure shows. A count in every `finish` would make one thread read the whole backup, which the steps exist to avoid. A record of the options of `prepare` was not tried.
