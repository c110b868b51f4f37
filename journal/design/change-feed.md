# The change feed

## The problem

Nothing told a catalog what had changed, or an audit who had deleted a file, short of a full export. The feed must replay exactly from a backup, must never slow a write, and must never have a silent gap.
[The manual](../../docs/transactions.md#the-change-feed) has the mechanism. All options below were judged by reading; only the chosen ones were built.

## Where the records are

| Option | Verdict |
| --- | --- |
| The Raft log | It has requests without their results, and is compacted |
| A replicated queue with acknowledgements, like the garbage queue | A slow consumer would fill the memory and stop creates |
| Logical timestamps on all entries, merged by time | Changes each transaction message, and needs log entries on idle shards |
| Each replica derives records at apply into a buffer that overwrites, and the reader merges | Chosen |

## Positions

The first design had (incarnation, log index, record number). A replica that loads a snapshot cannot tell from that whether any record lies between a cursor and the snapshot. So a restart would have expired
the cursor of an idle reader, only because the log had grown by other entries. **The count of records is replicated instead.** A cursor at the end survives any restart, and a gap is a comparison of two numbers.

An incarnation in the cursor does not cover a shard that the reader has not met yet, nor repairs on the shards that were not lost. So each repair moves the count to a hash of itself and the incarnation.
Adding a large constant was the first idea, but two recoveries from one survivor can arrive at the same range.

On and off are one number, an epoch that is odd while the feed is on, of which a shard keeps the highest. So a late copy of `enable` cannot undo a `disable`, and the command needs no stamp from the controller.

## The merge

The cursor needs no table of transactions. A shard's intent ids rise, so "has passed the prepare" is one number for each shard. A commit leaves its participants' ids in the cursor until their resolutions.

Migrations were meant to wait for no prepare. Treating them as any transaction is simpler, and finds new shards for free: a shard gets entries only through a commit that names it. The cost is that the source's
stream waits while all replicas of the destination are down.

A cut's positions come from the round that verifies its pins, which is not logged. Reading them from the pinned images would have cost `get_change_cursor` a request to every replica, and the copy of each page written meanwhile.

## Serving

| Option | Verdict |
| --- | --- |
| One node calls all shards and merges, as for the garbage queue | 40 MB/s through one event loop, which serves lookups too |
| Each call asks every shard afresh | A waiting call leaves a request at every shard, and records that wait for another shard are fetched again |
| The client keeps a reader for the cursor that it returned last, with one request in flight to each shard | Chosen. The interface stays stateless |

A waiting request polls its replica every 10 ms. A wake-up from apply would save 5 ms on average, but would send a reply for each log entry, and put a reader on the write's path.

An empty answer needs a read confirmation. Without it, a follower that is cut off would report "no changes" for ever. The same confirmation lets an empty batch mean "caught up", which `changes read` needs to end.

## Results

Three nodes and the reader shared three cores, on a host with a load average of 30 to 40.

| Measure | Target | Result |
| --- | --- | --- |
| Python, 1.2 million changes, three runs | 400,000/s | 758,000, 848,000 and 930,000/s; 1.0 µs of CPU each |
| `changes read`, alternating with those | | 875,000, 968,000 and 1,025,000/s |
| From the start of a create to its arrival in Python; median, p99 and maximum of 1,500 | 100 ms | 6.7, 15 and 21 ms |
| The same for 500 renames between shards, from the start of the preceding update | | 9.7, 19 and 26 ms |
| `get_change_cursor`, 10 calls | | 9 to 24 ms |
| Instructions for one applied write (callgrind, `shard_state_benchmark`) | | 860 more with the feed on, to about 8,700 |
| Its time, in six alternating pairs | | 0.1 to 1.2 µs more, with the first touch of the buffer's pages |
| CPU seconds of the nodes for 8 s of `peak` at 40,000/s: off; on; on with a reader | 3% | 12.2, 11.4, 12.1; 11.7, 12.0, 10.9; 11.7, 12.1, 10.8 |

The last row shows only that the cost is below the noise. Computed: one operation of 16 is a write, on three replicas, so the feed adds 160 instructions or about 0.1 µs to an operation of 11 µs, which is 1%.
With the feed off, a write passes four more branches. Nothing was measured with more than four shards, or with a reader that follows 400,000 live writes a second.

## What the simulation found

The combination feature replays from up to three cuts, and checks each change against the replayed state. It found no wrong order. Without either rule of the merge, five of its first six seeds failed, at which the run stops.

- It did not find that a rename between shards can mark the moved file as shared, at the destination and after the decision. The author of clones noticed that. The destination now records an update.
- Its first failures were its own: it expected no expiry while a recovery was still running, and while its last repairs reached the other shards.

## Watches

25,000 watchers on the feed would each need every shard and the admin role. A watch polls a listing instead. Its cursor holds the last listing, so C++ and Python share one stateless call.
