# How many undone fixes the random simulation finds

The goal was 15 of 20 earlier fixes of recovery, garbage, the trash and quotas. **It was missed: 13 blind, and 14 after the misses were known.**

## Method

One model chose the fixes by their journal titles before the simulator existed. A second wrote `ridgeway-simulate-combinations` without that list, but after reading
the journal's bugs in those areas. So even the blind score overstates the chance of finding a new kind of bug. A third undid the fixes and measured.

Each injected bug fails a regression test that passes without it. It counts as found if one of the seeds 1 to 300 fails with it, passes without it, and fails for the original
reason (model-labelled). An injected bug shifts the schedule, so 7 blind failures had unrelated causes, and do not count. The budget was 150 during a pilot of 80 seeds on an
earlier simulator, and was raised before the blind run, when more CPU time was available. With 150, both scores would be 12.

## Results

The numbers are the first matching seed. The blind run used 87bd1b74, and the second 029a9796.

| Fix (`journal/bug-*.md`) | Injected bug | Checker | Blind | Second |
| --- | --- | --- | --- | --- |
| recovery-reissues-versions | `recovery_reissues_versions` | `identifiers` | 8 | 6 |
| recovery-loses-garbage-state | `recovery_loses_garbage_state` | `identifiers` | 1 | 1 |
| recovery-revives-freed-files | `recovery_revives_freed_files` | `freed_objects` | 2 | 54 |
| recovery-hides-shared-locations | `recovery_hides_shared_locations` | `shared_objects` | missed | 57 |
| recovery-erases-last-copies | `recovery_erases_last_copies` | `last_copies` | 8 | 28 |
| recovery-purges-restored-tree | `recovery_purges_restored_tree` | `trash_retention` | 128 | 214 |
| controller-recovery-crash-and-ids | `controller_recovery_crashes_and_reuses_ids` | The crash in `map::at` | 86 | 7 |
| recovery-forgets-moved-shared-location | `recovery_forgets_moved_shared_location` | | missed | missed |
| changed-garbage-delay | `backlog_keeps_old_garbage_delay` | `garbage_delay` | 4 | 18 |
| garbage-setting-overtook-purge | `garbage_setting_overtakes_purge` | | missed | missed |
| new-shard-ignores-recovery-suspension | `new_shard_ignores_recovery_suspension` | | missed | missed |
| restore-freed-data | `restore_accepts_freed_data` | | missed | missed |
| one-clock-expired-data | `expiry_uses_issue_time` | `garbage_delay` | 195 | 73 |
| trash-purged-with-free-memory | `trash_purged_with_free_memory` | `trash_retention` | 5 | 8 |
| trash-redirect-chain | `trash_redirects_back_off` | | missed | missed |
| restore-two-owners | `restore_adds_second_owner` | | missed | missed |
| quota-lapses-without-its-shard | `quota_lapses_without_its_shard` | `quota_limits` | 32 | 9 |
| quota-renames-in-transit | `quota_ignores_renames_in_transit` | `quota_reads` | 12 | 4 |
| quota-stale-restrictions | `quota_keeps_stale_restrictions` | `quota_limits` | 34 | 169 |
| quota-listing-misses-migration | `quota_listing_misses_migration` | `quota_reads` | 10 | 4 |

The weakest match is the stale restriction. It kept refusing with `quota_exceeded` while the quota's shard was silent, which is part of that fix but not its reported symptom.
One unrelated seed had the same message.

To save time, a bug skipped the seeds whose trace without it lacks its precondition, such as a recovery. The second run omitted the redirects, since no checker bounds
latency. Both can only lower a score. `ridgeway-simulate` has no recovery or restore, and found none of the other three blind misses in 300 seeds.

## Where the injected bugs differ from the originals

- `restore_accepts_freed_data` restores the single poll and the old check, but not the host's clock. Its case after a recovery stays guarded by the skipped sequences.
  A first version undid that too and failed at seed 1, but for another fix's reason.
- `recovery_hides_shared_locations` leaves the later search of `garbage enable`, so only the report is wrong.
- `trash_purged_with_free_memory` has the rule of a tenth and the single sample, but no forecast.
- Two bugs of the recovery's guard treat every shard that was ever recovered as recovered.

## What the misses show

- No recovery in the second run stopped at a shared location. That needs a delete and a restore while the survivor lags, and a restore often outlasts the lag.
- No checker bounds the latency of a call.
- The simulator has old backups, copies and changes of the settings during transactions. Why they miss their three bugs was not analyzed.

Between the runs the simulator gained old backups and the feature `copies`. In the first version of `copies`, most restores were refused because the garbage delay was shorter
than the backup's age, so it now raises the delay or disables the queue. It found a bug of the product within 60 seeds: two concurrent restores of one deleted file to different
paths both succeeded, and deleting one copy freed the data of the other.
