# A verified backup with many or deep seals did not restore

**Found by** a model as tester, on the programs of 0.3.0. A backup with 1,200 seals on each of three shards failed with `no_space` in a cluster of the same size, and one with a sealed directory beyond 4,096 bytes with `name_too_long`.

**Cause.** A restore creates small directories on one shard, which takes 3,072 seals. And both the client that set the seals and the shards refused a seal with a long path.

**Fix.** The restore first splits the parents of many seals, as it did for quotas. That is only an optimization: it does nothing with the balancer off, or for large parents. So each directory whose seal is still refused is migrated to the shard with the fewest partitions, and sealed there.
The shards accept such a seal from the admin role, as they do a create. The same client was used to mark shared files and to check imported files, and both now accept long paths.

**Tests.** `test_restore_spreads_more_seals_than_one_shard_takes` and `test_restore_seals_and_marks_below_a_long_path`.
