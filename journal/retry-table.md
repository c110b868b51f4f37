# The retry table and its watermark

## Matching replies to clients

The leader keeps a FIFO of the clients that wait, with no map by write id: every entry that a leader
applies is its own, in proposal order. A retransmission is therefore logged again and answered from the
table. The cost is log space during a stall; the gain is no hash lookup or allocation for each write.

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

A clock that stays wrong for more than five minutes does raise the watermark. Writes then fail with
`outcome_unknown` and are never executed twice.
