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

A second import is safe only if it shares no directory key with the first. The source may have aborted the first, and then split, renamed or migrated any of its
directories, which keep their keys. These designs were considered and not built, because an error in one loses entries silently:

| Design | Problem |
| --- | --- |
| Admit an import with another source, root or path | None of them proves that the keys differ |
| Admit one whose source's version clock is below that of the first | Sound, but seldom true |
| Move the first import's entries from the tree into its intent | Only for 128 KiB, far below a partition of the balancer |
| Check each chunk against the directory keys of the first | Needs a set without a bound in the replicated state, and several open imports in each user of `IntentTable::import` |

A later look, by reasoning only, found one more design, which was not built either. Two imports share a key only if the first was aborted, and its directories then reached the second one's source.
So each shard could keep, for every other shard, the highest transaction number from which it has received entries, directly or not, and send that vector with each import. The destination could admit a second import whose vector is below the first one's number.
That adds replicated state and a field to every handover. A recovery can reuse transaction numbers and restores migrated garbage, so it would have to invalidate all vectors.
Refusing exports while an abort is unacknowledged would be simpler, but only moves the blockage to the source when the destination fails.
