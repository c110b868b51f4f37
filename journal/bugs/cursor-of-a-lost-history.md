# A cursor of a lost history skipped or repeated changes

A position of the change feed was a sequence number. Two histories of one shard issue the same numbers:

- After `--accept-copy` of an older copy, a later cursor [skipped as many changes as were lost](review-of-histories-and-the-feed.md), without an error.
- A recovery commits the survivor's uncommitted entries before its first repair moves the sequence. In that interval a reader of the lost history got one rename twice. A combination seed found it.

| Option | Verdict |
| --- | --- |
| `--accept-copy` expires all cursors | It runs on one stopped node, outside the log, and a move with current copies must keep them |
| A position names the term of its last record | Apply does not know the term, and a block-level rollback can reuse one |
| A position has the hash of its last record | Two histories can end in equal records, such as the prepare of the same intent id |
| **A position has a running hash of all earlier records** | Chosen. It does not depend on why the histories differ, and a cursor from their common part stays valid |

The hash is replicated, so the comparison of replicas now covers the records too. It costs one XXH3 call for each record, in apply and in the reader, and 9 bytes for each shard in a cursor. A read hashes at most one chunk of 32 KiB.

A copy from before `changes enable` has no record that could differ, although writes were lost. So the command's log entry has a random seed. A random epoch was the first idea, but a late `enable` could then undo a `disable`.
A position without a hash is not checked, and takes the shard's hash from the first reply; see [the state of version 6](changed-state-of-feature-version-6.md).

**Tests.** `test_change_feed_histories.py`, `OfflineShardRefusesACursorOfTheLostLog` and `HistoryHashCoversEveryEarlierRecord`.
