# Concurrent renames exceeded an exact quota

Found by the lifecycle tester, a model.

**Symptom.** 500 renames from another shard left 112 entries in a directory with a limit of 10.

**Cause.** The quota was checked at the prepare, and the usage added at the commit.

**Fix.** An intent states an upper bound of its usage. A write or prepare that the pending intents could bring over the limit
waits for the oldest of them.

**Other options.** Refusing instead of waiting would be wrong if the intent aborts.

**Test.** `QuotaTest.ConcurrentRenamesAndCreatesStopAtTheLimitOfOnePartition`.

**Cost.** Growth near the limit waits for pending renames.

**A wrong first version.** It took a directory of over 256 entries for large enough to fill any quota. A tester of the fix, a model, showed
that such a rename in doubt then stopped all creates of a nearly empty quota, and that a stream of them raised the median create from 4 to
165 ms. Its contents now count only after the commit (`LargeDirectoryInDoubtDoesNotDelayCreatesFarBelowTheLimit`).
