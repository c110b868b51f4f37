# The hint of an erased migration survives the recovery

Found by the test of [another fix](recovery-of-a-dispute-omits-shared-locations.md).

**Symptom.** `recover-shard` of the intact shard of a dispute failed in its final check: the directory "has no hint that leads to its fragment".

**Cause.** The parent was on a third, intact shard. Its hint named the destination of the erased migration, with a later version than the rolled-back owner has. An online shard keeps the later hint, so the repair had no effect.

**Fix.** From feature version 7 on, that repair first removes the boundary's hints that name an offline shard. Without a rollback, the repair's hints have later versions and replaced those anyway.

**Test.** `RollbackReportTest.RecoveryNamesTwoVersionsOfAFileThatShareALocation` requires that the command succeeds.
