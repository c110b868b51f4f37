# How many undone fixes the random simulation finds

The goal was 15 of 20 earlier fixes of recovery, garbage, the trash and quotas. **The simulator found 13 blind, which misses the goal.** It found 14, and then 16, only after gaps were closed by
models that knew the misses. So 16 says what the simulator covers now, and 13 is the better estimate for an unknown bug.

## Method

One model chose the fixes by their journal titles before the simulator existed. A second wrote `ridgeway-simulate-combinations` without that list, but after reading
the journal's bugs in those areas. So even the blind score overstates the chance of finding a new kind of bug. A third undid the fixes and measured.

Each injected bug fails a regression test that passes without it. It counts as found if one of the seeds 1 to 300 fails with it, passes without it, and fails for the original
reason (model-labelled). An injected bug shifts the schedule, so 7 blind failures had unrelated causes, and do not count. The budget was 150 during a pilot of 80 seeds on an
earlier simulator, and was raised before the blind run, when more CPU time was available. With 150, both scores would be 12.

## Results

The numbers are the first matching seed. The blind run used 87bd1b74, the second 029a9796, and the third 96a6103c with `ReplacementOperator`.

| Fix (`journal/bugs/*.md`) | Injected bug | Checker | Blind | Second | Third |
| --- | --- | --- | --- | --- | --- |
| recovery-reissues-versions | `recovery_reissues_versions` | `identifiers` | 8 | 6 | 3 |
| recovery-loses-garbage-state | `recovery_loses_garbage_state` | `identifiers` | 1 | 1 | 6 |
| recovery-revives-freed-files | `recovery_revives_freed_files` | `freed_objects` | 2 | 54 | 10 |
| recovery-hides-shared-locations | `recovery_hides_shared_locations` | `shared_objects` | missed | 57 | 50 |
| recovery-erases-last-copies | `recovery_erases_last_copies` | `last_copies` | 8 | 28 | 3 |
| recovery-purges-restored-tree | `recovery_purges_restored_tree` | `trash_retention` | 128 | 214 | 133 (65 not analyzed) |
| controller-recovery-crash-and-ids | `controller_recovery_crashes_and_reuses_ids` | The crash in `map::at` | 86 | 7 | 14 |
| recovery-forgets-moved-shared-location | `recovery_forgets_moved_shared_location` | | missed | missed | not run |
| changed-garbage-delay | `backlog_keeps_old_garbage_delay` | `garbage_delay` | 4 | 18 | 6 |
| garbage-setting-overtook-purge | `garbage_setting_overtakes_purge` | | missed | missed | not run |
| new-shard-ignores-recovery-suspension | `new_shard_ignores_recovery_suspension` | | missed | missed | not run |
| restore-freed-data | `restore_accepts_freed_data` | `ReplacementOperator` | missed | missed | 25 |
| one-clock-expired-data | `expiry_uses_issue_time` | `garbage_delay` | 195 | 73 | 254 (230 not analyzed) |
| trash-purged-with-free-memory | `trash_purged_with_free_memory` | `trash_retention` | 5 | 8 | 4 |
| trash-redirect-chain | `trash_redirects_back_off` | | missed | missed | not run |
| restore-two-owners | `restore_adds_second_owner` | `ReplacementOperator` | missed | missed | 15 |
| quota-lapses-without-its-shard | `quota_lapses_without_its_shard` | `quota_limits` | 32 | 9 | 21 |
| quota-renames-in-transit | `quota_ignores_renames_in_transit` | `quota_reads` | 12 | 4 | 15 |
| quota-stale-restrictions | `quota_keeps_stale_restrictions` | `quota_limits` | 34 | 169 | 48 |
| quota-listing-misses-migration | `quota_listing_misses_migration` | `quota_reads` | 10 | 4 | 11 |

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

## What the misses of the second run show

- No recovery in the second run stopped at a shared location. That needs a delete and a restore while the survivor lags, and a restore often outlasts the lag.
- No checker bounds the latency of a call.
- The simulator has old backups, copies and changes of the settings during transactions. Why they miss their three bugs was not analyzed.

Between the runs the simulator gained old backups and the feature `copies`. In the first version of `copies`, most restores were refused because the garbage delay was shorter
than the backup's age, so it now raises the delay or disables the queue. It found a bug of the product within 60 seeds: two concurrent restores of one deleted file to different
paths both succeeded, and deleting one copy freed the data of the other.

## The third run

**The gap.** Two of the six misses were about `restore`, and had one cause. The original cluster got random commands, but a replacement cluster got a fixed script: it was always empty before its first
whole restore, and got backups only in ascending order. No invariant was checked between those commands.

**The change.** `ReplacementOperator` runs 12 random commands on the restored cluster, and on each of two empty ones: whole and partial restores of any backup with random options, removals, renames,
restores from the trash, and changes of the garbage settings. After each, no object may have two owners while the cluster delivers garbage. And once the cluster has restored the last backup, no restore may
add a freed object without `--accept-freed-data`. Its author had read the journal entries and the tests of the six misses, and changed it twice while watching these two bugs:

| Version | `restore_accepts_freed_data` | `restore_adds_second_owner` |
| --- | --- | --- |
| Two empty clusters, always `--merge`; the feature forced in 14 seeds | Seed 9 | None |
| Each cluster draws its probability of `--merge`, and of changing a top-level entry | None up to seed 95 | Seed 25 |
| The restored cluster gets the commands too | Seed 25, and no other up to 95 | Seeds 15 and 23 |

In seed 25, a cluster that was restored from a backup with a delay of 0 accepted an older backup with a delay of an hour. In seeds 15 and 23, a whole restore enabled the queue although the trash had a copy of a restored file.
Both are symptoms of the original bugs. The first is rare: one seed in about 100.

**What was run.** All 14 earlier finds were run again, and each seed of the table passes without its bug. Eleven of them ran with the second version, and failed before any replacement cluster existed.
Their reasons were judged by the checker's message alone (model-labelled), except for seeds 133 and 48, whose traces were read in part. Seed 48 is the same weak match as before; without it the score is 15.
Most bugs skipped the seeds that lack a feature which they need. Only the 23 source files with these bugs were compiled with `RIDGEWAY_INJECT_BUGS`.

Three failures had other messages, and do not count. Seed 96 failed on 96a6103c itself, by [a false alarm](../bugs/allowance-checker-ignores-the-check-interval.md). Under the schedules of two injected bugs, seed 14 failed with "a replay does not end", and seed 74 in `quota_reads`. Those two were not analyzed.

Without an injected bug, the new commands found nothing in seeds 1001 to 1120, with the feature forced.

**Not done.** The other four misses were not run again, and their gaps remain.
