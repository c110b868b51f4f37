# Concurrent renames exceeded an exact quota

Found by the lifecycle tester, a model.

**Symptom.** 500 renames from another shard left 112 entries in a directory with a limit of 10.

**Cause.** The quota was checked at the prepare, and the usage added at the commit.

**Fix.** An intent states an upper bound of its usage. A write or prepare that the pending intents could bring over the limit
waits for the oldest of them.

**Other options.** Refusing instead of waiting would be wrong if the intent aborts.

**Test.** `QuotaTest.ConcurrentRenamesAndCreatesStopAtTheLimitOfOnePartition`.

**Cost.** Growth in a quota of one partition waits while a large directory is being renamed into it.
