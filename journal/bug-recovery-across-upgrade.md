# A recovery that 95d95ac began reissued versions

**Found by** the tools tester, a model. A stale `if_version` succeeded after the new release had completed the recovery.

**Cause.** Only the first command of an incarnation skipped versions and garbage sequences, and that of 95d95ac must replay without doing so.

**Fix.** An offline shard without `is_unreported` was begun by that release. The reconciliation sends it `skip_counters`, once.

**Test.** `UpgradedRecoveryTest`.
