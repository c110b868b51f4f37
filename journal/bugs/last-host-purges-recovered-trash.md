# A recovery on the last host did not restart the retention of the trash

**Symptom.** In 2 of about 600 seeds of the combination simulator, a tree was purged 50 ms after its shard's recovery had ended. The lost log may have restored that tree.

**Cause.** A recovery restarts the 24 hours by clearing the trash's wall-clock timestamps. A cluster that has lost all hosts but one trusts no wall clock. Once its process has run for
24 hours, it ignores those timestamps, and expires a tree by the issue time of its removal alone.

**Wrong guesses.** That the checker had dated the tree wrongly, and that a purge request from before the recovery had arrived late.

**Fix.** The monotonic period starts again when a node sees a new incarnation of the shard.

**Rejected.** An issue time in the timestamps would be replicated, but changes the result of a logged command, so it would protect no cluster below feature version 6.

**Test.** `LastHostTest.RecoveryRestartsTheRetentionOfTheTrash`.
