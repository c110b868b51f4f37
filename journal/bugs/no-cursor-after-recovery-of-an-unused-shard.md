# The change feed gives no cursor after the recovery of an unused shard

**Symptom.** Combination seed 14 at 96a6103c, with an injected bug that shifted its schedule: "a replay does not end: ok". The message showed the status of `read_changes`, which had succeeded. It now shows that of the final cut too.
Seed 3248131754 at 6512b1be fails in the same way without an injected bug, after the recovery of its unused shards 7 and 8.

**Cause.** Shards 8 and 9 were added after the last `changes enable`, received no partition, and were then recovered. Such a shard has epoch 0, and adopts the feed's epoch with its first import. A cut omits it
while `ChangeBuffer::is_initial` holds. But each repair calls `ExpireCursors`, which moves the sequence. From then on the shard reports a position with epoch 0, and `CompleteChangeCursor` refuses the mixed epochs.

**Effect.** `changes cursor` fails and says to repeat `changes enable`, which helps. A backup has no cursor until then. No change is omitted: the shard has no entries, and a reader that an import leads to it
asks for sequence 0, which has expired.

| Option | Verdict |
| --- | --- |
| Omit each unused shard with epoch 0 from the cursor | A cursor from after the recovery would expire at that shard's first import, since its reader starts at sequence 0 |
| Skip `ExpireCursors` on such a shard | The survivor cannot tell whether the lost log had an import and changes. It also changes the result of a logged command |
| The gateway raises a lagging shard when a cursor is requested | A backup takes its cursor from its own cut. And a shard of an older copy would be raised unasked, which a cursor without a hash cannot detect |
| **`recover-shard` raises every shard to the highest epoch** | Chosen. It also covers a shard whose lost log had the `enable`. It runs after the reconciliation, which needs every shard anyway, and before the step that completes the recovery, so a repeated command does it again |

A first version made the call while the recovered shards were still offline, and `recover-shard` timed out. Two cluster tests showed that.

**Test.** `FeedGivesACursorAfterTheRecoveryOfAnUnusedShard`, which was the expected failure.
