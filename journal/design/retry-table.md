# The retry table and its watermark

## Matching replies to clients

The leader keeps a FIFO of the clients that wait, with no map by write id: every entry that a leader
applies is its own, in proposal order. A retransmission is therefore logged again and answered from the
table. The cost is log space during a stall; the gain is no hash lookup or allocation for each write.

That cost turned out to be a feedback loop: [one slow shard](scaling.md#the-shard-that-did-not-recover) held seconds of log, and each
write was sent about ten times. Now the leader remembers the writes that join a log queue of 20 ms or more, drops their retransmissions,
and includes that queue in the delay that followers report. A healthy shard still pays nothing.

## Snapshots

Serializing 25,000 clients on the event loop would stall it for milliseconds. The table has 64
copy-on-write buckets, so pinning it copies 64 pointers, and the first write to a bucket afterwards copies
about 400 clients.

## The watermark

It only rises, and writes below it are refused. Taken as "the leader's wall time minus 5 minutes", one
clock that jumps a year ahead would stop a shard's writes for a year.

| Option | Problem |
| --- | --- |
| A logical clock for each shard | Each client needs a round trip to each shard before its first write |
| Limit each step of the watermark | After a month of downtime it takes days to catch up |
| Use a wall time that was read 5 monotonic minutes ago, and at most the present one minus 5 minutes | Chosen |

That alone let a leader whose clock stayed ahead for more than five minutes raise the watermark for good.

| Option | Problem |
| --- | --- |
| Limit the watermark by the clients' issue times | Clients take their time from any node, so the wrong clock reaches them too |
| Limit it by the median time of the nodes' reports | The tables would grow without bound while the controller is down |
| Let the shard's time run ahead, with an offset in each client | Repairs any number of wrong clocks, but each new client's first write to that shard ends in `outcome_unknown` for as long as the offset lasts |
| Each follower sends the leader the value that its own clock supports, every 15 s; the leader logs the highest one that a majority and its own clock support | Chosen |

The vote only lowers the value that the leader would have logged, so the arguments for exactly-once execution and for
fences are unchanged. An idle shard has no records, and sends no votes. If the clocks of a majority that includes the leader stay
ahead for five minutes, writes fail with `outcome_unknown` after the correction, and are never executed twice.

The votes were later replaced by an [issue clock that never goes back](cluster-time.md), which removes that case.

## Fences: final redirects without a log entry

A checkpoint sends 100,000 creates/s from 25,000 clients to one shard, which serves about 35,000/s. The directory is split and
moved within 150 ms, but every write that was sent has to get its final answer from that shard. Its slowest create took 2.3 s.

`checkpoint --rate 100000 --background-rate 100000` on 15 pinned nodes, each change on top of the previous ones:

| Change | Slowest create | Redirects | Timeouts |
| --- | --- | --- | --- |
| Before | 2.4 s | 57,000 | 120,000 |
| The [route feed](client-routing.md#the-route-feed), and a redirect of one datagram instead of three | 2.1 s | 24,000 | 78,000 |
| Separate sockets for reads and writes; followers tell clients the leader's queue delay; load counts the queue's growth | 1.8, 1.8, 1.6, 1.5 s | 20,000 | 26,000 to 39,000 |
| Fences | 0.60, 0.98 s | 18,000 | 12,000 to 19,000 |
| A write that times out at the leader always asks a follower next | 0.40, 0.28, 0.73 s | 16,000 | 2,000 to 10,000 |

The separate sockets cut the slowest lookup from 600 ms to 17 to 109 ms.

Wrong guess: that the log entries were the cost. A profile of the source showed about 25 µs for each redirect, nearly half of it the
datagram. So an unlogged redirect by the leader alone gains little. The gain is that followers can answer, and that the leader can
then drop its backlog without replying.

An unlogged refusal is safe only if no later state can execute the write, since a duplicate of its datagram may arrive at any time.
"The shard does not own the path" is not such a property: the partition can come back, or the directory can be created again.

| Rule | Problem |
| --- | --- |
| Refuse a write whose route version is old, and raise the parent's version at each split | Every client's next write to the parent is refused too |
| Refuse by path, for the writes issued up to 2 s after the handover | A partition that comes back refuses all writes for 2 s |
| The same, unless the write carries the shard's current version | A new client knows no version |
| The same, unless the write was redirected before | Chosen. A partition that comes back costs one more round trip for 2 s |

A fence is kept until the watermark passes its end, after which its writes are expired anyway.

Not kept: a wait of 1 to 1.25 times the leader's delay, instead of 1 to 2 times plus 50 ms. Its four runs (527, 822, 1,551 and 898 ms) all had
24 to 49 vCPU-seconds of steal, so they decide nothing.
