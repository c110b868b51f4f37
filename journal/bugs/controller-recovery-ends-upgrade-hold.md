# A recovery of the controller ended an upgrade hold

- **Found by** a model as tester, on real processes.
- **How it showed.** The survivor was down during `admin upgrade hold`. `recover-shard 0` revoked the nodes of the earlier release, and the feature version rose at once and for good.
- **Cause.** The hold was only in the lost part of the log, and the lost nodes were all that kept the version down.
- **Fix.** If the survivor supports a later version than the cluster has, the recovery's command ends with an event, and the first leader after it sets the hold. The report says so.
  The command cannot set the hold when it is applied, since a replica of 0.3.0 would apply it differently. `recover-shard` cannot either, since the version rises before its next request.
- **Cost.** An upgrade that was not held needs `admin upgrade resume` after such a recovery.
- **Test.** `RecoveryUpgradeTest.RecoveryOfTheControllerHoldsTheUpgrade`.
