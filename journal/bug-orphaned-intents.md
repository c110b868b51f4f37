# A silent coordinator's pin or import blocked healthy shards

Found by the operations and namespace testers, both models.

**Symptom.** If the coordinator of a backup's cut lost its majority, every other shard refused writes until it was recovered. A
paused source blocked all migrations into its destination.

**Cause.** Only the coordinator could end an intent, although a pin changes nothing and an incomplete import has not voted.

**Fix.** Participants abort both after a time. A cut is still valid without a clock: after all pins are prepared, the coordinator
reads that each still exists. The abort of an import is void if its last chunk is logged first.

**Test.** `TransactionProgressTest.PinOfASilentCoordinatorExpires` and `ImportOfASilentSourceExpires`.

**Cost.** A cut holds writes for one more round trip.

**Not fixed.** An import that has voted cannot expire, so it blocks other chunked migrations to its destination until its source answers. The history tester, a model, found that by reading.
No fix was tried: the abort of an import discards its whole range, which a second import could have filled meanwhile. `KnownIssueImportInDoubtBlocksOtherMigrationsToItsDestination` is expected to fail.
