# A tree from a partial backup was removed in 1970

Found by the tools tester, a model.

**Cause.** The removal time is the `mtime_ns` of the tree's top directory in the trash. If a skipped shard owns that, the backup has 0.

**Fix.** `restore` then takes the time from the tree's id, as `recover-shard` does. This also covers existing backups.

**Test.** `test_restore_partial_trash.py`.

**Cost.** None.
