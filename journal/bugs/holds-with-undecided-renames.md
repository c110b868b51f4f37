# A migration held writes for an intent that could not end

Found by the core tester, a model.

**Symptom.** With a rename of a paused shard in doubt, a migration between healthy shards held writes 60% of the time.

**Cause.** Each attempt began its hold, and then waited for the intent until the hold timed out.

**Fix.** The hold begins only after the intents that exist at the end of the copy have ended.

**Test.** `TransactionProgressTest.MigrationHoldsNoWritesWhileARenameIsInDoubt`.

**Cost.** That migration still fails until the paused shard returns.

**Hot splits** begin with their hold, and repeated it a third of the time. After one timeout they now copy in chunks, and so wait for the intents too
(`HotSplitHoldsWritesOnlyOnceWhileARenameIsInDoubt`). The balancer's moves always did.
