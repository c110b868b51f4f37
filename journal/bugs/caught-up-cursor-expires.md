# A feed reader that had every change got `cursor_expired`

**Found** by two models as testers. One took a cursor, migrated 40 MB and restarted the nodes one at a time. The other aborted the first migration to a new shard, restarted, and migrated again.

**Cause.** Prepares, resolutions and a migration's decision take sequence numbers, although they are no changes. A snapshot had none of them, so a restarted replica could not serve a cursor that only they followed.

| Option | Verdict |
| --- | --- |
| Migrations take no sequence | The reader needs their records to order the changes of a moved subtree, and to learn of a new shard |
| Store the sequence of the last change, and let a read skip to the snapshot | The reader would miss a prepare for which another shard's decision waits, and hang |
| Store the sequence of a shard's first committed import | Fixes only the second case |
| **Replicate the records after the last change** | Chosen. One rule for both, and no reader changes |

**Bound.** A shard that only takes part in other shards' transactions appends such records without end. Above 64 KiB it drops the older half, so at least 3,000 records stay, of which a migration needs up to two on a shard. A cursor that is older still expires, and never has a gap.
A change costs one `clear` of a string. The rule needs feature version 7.

**Tests.** `test_change_feed_restarts.py`, `SnapshotKeepsTheRecordsAfterTheLastChange`, and `SnapshotKeepsABoundedSuffixOfTheRecordsAfterTheLastChange`.
