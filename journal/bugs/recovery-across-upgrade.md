# A recovery that 95d95ac began reissued versions

**Found by** the tools tester, a model. A stale `if_version` succeeded after the new release had completed the recovery.

**Cause.** Only the first command of an incarnation skipped versions and garbage sequences, and that of 95d95ac must replay without doing so.

**Fix.** An offline shard without `is_unreported` was begun by that release. The reconciliation sends it `skip_counters`, once.

**Test.** `UpgradedRecoveryTest`.

## Node ids

**Found by** a developer, a model, by reading. On real processes, a node that joined after the upgrade got the id of a lost one that no survivor knew.

**Cause.** A recovery of the controller by 95d95ac skips no ids, and must replay that way.

**Fix.** A leader of the controller that is in a later incarnation, but whose map has no skipped ids, skips them before it admits a node.

**Test.** `RecoveryMembershipTest.IdsAreSkippedAfterAControllerRecoveryOfFeatureVersion4`.

**Cost.** Node ids jump by 10,000 at the upgrade, also if that recovery is long complete. Ids that 95d95ac has already issued again stay.
