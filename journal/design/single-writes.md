# The event loop's time for a single write

**Problem.** 8 nodes of two threads served 364,000 creates a second of 500,000, and about 360,000 timed out in a run of 10 s. So a create seemed to take 22 µs of the loops' time. The target was 13.

## The shards are uneven

The balancer evens out the shards' entries, but `create` picks its directories uniformly, and a few directories hold most files. After a load of 20M entries on 8 nodes, the shards got these multiples of the mean write rate:
0.62, 1.11, 1.37, 0.95, 0.85, 0.68, 0.96 and 1.48. The two hottest shared two nodes. At 500,000/s the hottest leader is offered 92,000 writes a second, and applies 138,000 more as a follower.

That explains the timeouts. The backlog of the whole cluster would drain in 4 s, but it is mostly at two shards. And a follower's apply has priority over a leader's admission, so all of a node's shortage falls on its own shard.
The balancer moves nothing in the first 4 s, by design. So the first seconds need the capacity for the hottest node, about 1.35 times the mean.

## Method

Four cores of a virtual machine, beside compilers. One shard of 2.5M entries took 60,000 creates a second from 3,000 clients, which is a node's share of the full run. Its leader had two cores, and both followers shared one.
The figure is the CPU time of the three loops' threads for each create. It includes the polls of loops that are not saturated, but the sum agreed with 8 nodes on 32 cores: 20 to 22 µs here and 23 there, and later 19 and 19.5.

One binary took 17 to 22 µs in different runs. So a gain below is either a function's share of a profile, or comes from variants that alternated within one run.

Two traps: a client that was idle for 250 ms confirms its route with a lookup before a write, so 25,000 clients at a small rate measure something else. And a profile with call graphs adds about a fifth.

## Changes

| Change | Cause | Gain by itself, for three replicas |
| --- | --- | --- |
| The block of a replaced leaf goes to a small stack for its size, in place of resizing in place | Nearly every insert changes a leaf's block size. The free lists took several dependent misses of 250 ns | The heap's functions and their caller fell from 1.2 µs to 0.6. Arenas take 53.9 bytes an entry; an earlier entry has 54.4 |
| A client's retry records are prefetched | A client that once had two writes pending keeps its arrays on the heap | 0.75 µs to 0.25 |
| Groups of 32 paths, and entries that complete a group | An entry of 4 KiB had 18 creates, which were prefetched as 16 and 2 | 3,450 entries a second became 2,400. No gain shown in the time |
| A leaf is prefetched during the previous write | The 900 prefetches of a group were issued at once. The CPU probably drops most | 9 to 13% of an apply, in five alternating runs of `shard_state_benchmark` |
| The leader's pending writes use the lowest free record, and their index shrinks after a burst | A shuffled stack of free records cost two TLB misses a write | 0.75 µs to about 0.3 |
| Appends above 10 MB/s leave every 1.6 ms instead of 0.8 | They are too large to share a read round's datagram | 19.1 µs to 18.0, alternating every 200 ms. A write then waits 0.4 ms longer on average, by calculation |
| The I/O thread takes up to 384 replies to writes, instead of 96 | A commit answers hundreds at once | With commits of 220 writes, the loop had to send 16% and 4% of the replies before, and 0 to 4% after. Each costs it 5 µs |
| Commits are spaced up to 256 KiB instead of 64 | At a node's full rate, each second commit followed at once | Not measured, since one shard stays below 64 KiB. By calculation 500 commits a second instead of 700 |
| The detector of hot directories resolves only a directory that has repeated | It walked every fourth path without a prefetch | Not measured, since the balancer was off. By estimate 0.3 µs |
| The write queue has a hash table of flows, and lists | Under saturation each write made a flow | The queue took about 0.6 µs in a saturated profile, and 0.2 in a later one |

The tree's insert and the executor were changed at the same time, for bulk loads. With those, three alternating runs gave:

| | Loops, µs a create | Leader | Each follower |
| --- | --- | --- | --- |
| Before | 20.2, 20.9, 17.7 | 10.3, 10.4, 8.2 | 5.0, 5.2, 4.7 |
| After, without the limit of 384 | 17.9, 15.5, 14.1 | 8.8, 8.6, 7.6 | 4.5, 3.4, 3.2 |

The first of the later runs had a median latency of 194 ms instead of 3. The generator needs 96% of its core at this rate, and was that late in another run.

## On 32 cores

8 nodes, 20M entries, 25,000 clients and no PGO, in three alternating runs each. **The target of 500,000/s is missed.**

| Host | Builds | Served, 1,000/s | Failed, thousands |
| --- | --- | --- | --- |
| First, runs of 10 s | c71dc75d | 313, 359, 346 | 656, 394, 428 |
| | 1a1aef2e, with about half of these changes | 406, 404, 420 | 136, 185, 79 |
| A slower one, the first and last window of 24 s | 1a1aef2e | 339 to 281, 396 to 328, 427 to 350 | Not recorded |
| | e54b25f6 | 403 to 287, 434 to 389, 424 to 378 | Not recorded |

In the last runs every loop was 90 to 95% busy, at about 17 µs a create, and the I/O threads 55 to 70%. A create took 1.6 attempts, which saturated the generators too. In one run a node [led no shard](../bugs/host-taken-for-fast.md).
The cause of the falling rate is [not traced](create-overload.md). Refusals doubled by the 16th second, when the logs also had the size at which snapshots are forced.

## Ideas without gain

| Idea | Result |
| --- | --- |
| No LZ4 for single writes, which takes 0.75 µs | It turns 193 bytes into 123, and the bytes cost about as much in TLS, copies and disk writes. Not built |
| LZ4's acceleration of 4 | 275 ns instead of 330, for 136 bytes |
| The retry table's prefetches one write ahead too | 2 to 5% slower. Probably a prefetch that misses the TLB overlaps only with its neighbours |
| Non-temporal prefetches of leaves; no prefetch of a leaf's index or of the third level; the walk's prefetches during its parsing; those of its secondary buckets in a tight loop | Within 4% |
| Prefetching one way of a directory's bucket | 5% slower |
| Huge pages for all of the heap | 5% of an apply, for 15 to 30 MB a node. Not kept |
| All appends on TLS, or all as datagrams | 19.0 and 19.2 µs, against 19.1 |
| Commits every 4 ms | 18.8 µs against 19.1, for 1 ms of latency |
| A cache from the whole parent path to its directory | It would save 0.4 µs of each apply, but any directory rename must empty it. Not built |
| Moving the decoding or the appends to the I/O thread | A hot leader's thread already spends 7 to 9 µs on each write's datagrams. Not built |

## What stands in the way

The profile is flat. An apply takes 1.8 to 2.2 µs: 0.9 for the prefetch stages of a group, which wait for page walks, and 0.6 for the insert. Replication and the log take about 1.2 µs of each follower and 2 of the leader.
The leader needs another 1.5 for admission, compression and the reply. 500,000 a second allow 16 µs on even shards, but only about 12 with the layout above, and an overload then adds the cost of its retries. 700,000 a second would need even shards and 11.4 µs.

A commit that extends its segment takes the log thread 230 to 380 µs, on the I/O thread's core. More spare segments would avoid that, but would return the commits below 64 KiB to the loop's core.

The simulator's model of the I/O thread still has the limit of 96 for all replies.
