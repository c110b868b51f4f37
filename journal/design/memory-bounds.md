# What bounds each use of a node's memory

Three rounds of fixes each added a check to the operation that a tester had used, and each left others. The cause was that only the leader, before it
logged a write, could say no, and only for operations that it knew to grow. So there are now two limits that need no knowledge of the operation.
Each replica checks them before it applies an entry:

- **State growth.** Applied entries are charged their measured change of the state. A follower without an allowance stops applying.
- **Pinned pages.** The heap counts the pages that only copies of the tree hold. Above their limit, any replica stops applying until a copy ends.

The leader's checks remain, so that these two are seldom reached. The list comes from reading the code for copies of trees, queues and containers
that follow the input. Percentages are of the memory limit; "up to 85%" means the resident size.

## Replicated state

| Use | Reservation or bound |
| --- | --- |
| `create`, `mkdir`, import, restore of a backup | Up to 85%. Each reserves its encoded size from the write budget, which ends at 91% |
| `update` with more or wider locations, or with new ones while the garbage queue is on | The same |
| Any other `update` (wider size, time or version); a rename to a name that compresses worse | The write budget |
| A rename to a longer name; a file or small directory from another shard | Up to 88% |
| A large renamed directory; a migration; a hot split | Reserved at the prepare and for each chunk, up to 85% |
| A removal to the trash | Reserved up to 88%, and then 20 a second, which purges outrun |
| `delete`, a purge, a reclaim | They free memory. A queued location can take more bytes than it did in its file; **only a follower's allowance bounds that** |
| The trash | Purged from 84% |
| The garbage queue | Counts as entries. With a delay above 5 s, 4% more. A partition with a quota may queue twice the free memory |
| Retry table | A fifth, and what the write budget has left; at least 1 MiB for each replica |
| Transactions, intents, fences, forwardings, partitions | Counts for each shard (`docs/limits.md`) |
| Prefixes of routes: a rename to a longer path, a restore from the trash, `admin split`, a new quota | 20 times the added bytes, from the spare memory of the cluster's fullest node; at least 512 KiB in 4 s |
| Prefixes of routes: a hot split, a boundary that a rename keeps | One directory's fragments at a time, and the count of partitions. **Not reserved** |
| The stack of a reclaim | 2,048 directories for each level of depth |
| A follower that catches up, a replica that is built from the log, the replay at a restart | The allowance: half of what is left to 92% in each measurement, at least 1%, and nothing from a resident size of 93%. The peak of a replay stays reserved until the next snapshot |
| A received snapshot | Refused above 92%. The old state is freed first |
| The snapshots that a restart loads | Reserved before any replay. They fitted before, and a state that shrinks by an eighth gets a new one. **Their sum is not checked** |
| `recover-shard` | See `../bugs/recovery-reissues-versions.md` |

## Copies of a tree

All share the limit of pinned pages: up to 92%, at least 1%, and 1% more for entries that are already logged.

| Copy | At the limit |
| --- | --- |
| A snapshot file | Written at full speed from half the limit. Writes wait for it |
| The walks that measure a partition, the trash or a quota; the stream of a renamed directory | Writes wait for them |
| A snapshot transfer | It ends, and the next one sends the file |
| A migration | It ends, and is tried again |
| A cut for a backup or a check | It is dropped |

## Working memory and buffers

| Use | Bound |
| --- | --- |
| Those walks | Slices of 256 directories, or of 1,024 entries, for each level of depth |
| `admin check` | The same, and 2% of the tree for directory keys, in as many passes as that needs |
| The index of the trash | One record for each tree, which its removal reserves |
| The results and effects of writes in flight | Two request queues, by the size of recent results |
| Effects that a migration has yet to send | What the budget has left, from 1 to 64 MiB |
| Each queue of waiting requests: lookups, scans, writes, lock waiters, renames, relays | 1/256, from 512 KiB to 8 MiB. All relays together have eight times that |
| Client connections and their buffers | An eighth and a sixteenth |
| Log entries: cached, in flight, unapplied, read ahead | `docs/replication.md` |
| Queues to peers | 32 MiB each. Their large messages have windows: 1 to 4 MiB of appends and 2 MiB of snapshot blocks for each group |
| Messages, pages and map deltas | `size-bounds.md` |
| Certificates of clients | 32 MiB, or 80,000 distinct certificates |

The buffers are bounded one by one, not as a sum. All at their maximum would not fit above 92% of 128 MiB.
