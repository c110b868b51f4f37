# The split of a hot directory

## Problem

On 144 hosts, a checkpoint sent one node up to three times its capacity. The controller learnt of it from a report, sent a split, waited
for the routes, and then ran one migration of about ten round trips for each fragment, all through the overloaded node. In 4 of 20
checkpoints the first migration ended after 21 to 44 s. A heuristic that split a directory on `mkdir` if it was named like an earlier hot
one hid this in some runs. The rule was also skipped silently after `admin migrate`, above the memory watermark and at 2,048 partitions.

What matters is the time until clients *stop sending* to the source, not the time until the fragments have moved. A write that was sent
is bound to its shard and needs a redirect, which costs as much as an answer. At 75,000 writes/s against 14,000/s of spare capacity, each
10 ms of delay adds 50 ms of backlog.

## The handover

| Option | Round trips | Verdict |
| --- | --- | --- |
| The leader starts ordinary migrations | 11 | Kept for large directories |
| One transaction for all fragments | 6 | One slow destination of 32 aborts all, and the p99 of a round trip was 130 ms |
| One log entry begins all migrations with their hold; one message prepares each; each commits alone | 6 | Chosen |

The entries stay in the intent until it commits. Putting them into the tree at the prepare would let a delayed duplicate overwrite a
partition that is live there. For the same reason inline imports do not exclude each other.

They still cannot meet a streamed import or migrated garbage: an aborted copy of the parent has the same directory key, and its
reclamation would erase the live fragment. New keys for the fragments would prevent their merge, and a proof that a key never left its shard
would be a further safety mechanism that covers only first splits. So such a destination refuses and the source uses a fallback, four round
trips later. The controller lets at most half of the shards import large partitions at once. `import_ignores_stale_entries` injects the bug.

## Telling the clients

Through a report, the controller's commit and the map, a route needs about five round trips and 70 ms of batching at 200 nodes (by
reading the code). The source now sends the routes down the relay tree, which takes one round trip. They have no feed position, since no
node could number them, so replies repeat them until the map has them.

Announcing the planned layout before it commits would save three more round trips. But a write that is sent to a paused destination is bound
there, against P4. Instead the source announces a *hold* when it decides, and clients keep their writes unsent. A fixed lease of 40 ms is too short
for a client that gets a reply every 25 ms, and too long on one host, so it is eight round trips.

`ridgeway-simulate-burst --checkpoint 4` (32 nodes of 10,000/s, round trip 15 ms), one run each. Other changes landed in between, so
the steps are not isolated.

| Build | Handover | Redirects | Slowest write |
| --- | --- | --- | --- |
| Detection after 512 writes were read; lease of 40 ms | 89 ms | 8,500 | 1,176 ms |
| Queued writes count; lease of eight round trips | 95 ms | 6,000 | 663 ms |
| The share test below, and a newer client and scheduler | 97 ms | 5,700 | 432 ms |

With 48 nodes of 35,000/s and a burst of 100,000/s, the second build moved 32 fragments in 88 ms, and its slowest write took 253 ms.
On one busy host with six nodes a handover takes 4 to 22 ms. There, `checkpoint --rate 75000 --background-rate 30000 --clients 3000` had
no failure and a longest stall of 48 ms, in one run.

## Detection, and a wrong guess

The first version trusted arrival times: a high rate over 128 writes, or a directory that dominated the write queue, was enough. On 96
saturated two-core hosts the first split was right (27 fragments in 403 ms). But packets arrived in bunches after pauses of up to a
second, and about 100 fragments with 900 to 2,000 writes/s split again, at measured rates up to 128,000/s. Any directory dominates the *writes* of a
shard that has few others. A bulk load caused about 200 more splits.

A bunch does not change a directory's share of all requests, so the fast path now needs a quarter of them. Small fragments need the rate in two
consecutive intervals of 400 ms, of which a pause and its bunch inflate only one. Retries and bulk clients do not count. The issue times in the
writes would show the offered rate through any queue, but a client's clock is off by half a round trip, which is as long as the burst to detect.

## Partition count

A series of directories with 1,300 files each, at 24,000 writes/s, made 18 splits a second, each after its burst had ended. Each recent split
now raises the number of writes that the next one needs. That gave about 100 splits and 100 partitions a shard in the first minute. Merge delays
fall as a shard fills, a merge joins up to 32 fragments, and the partition limit no longer bars merges, which it did.

## Copies for reads

The load rule answered a read hot spot of 30 s by copying up to 400,000 entries. It now applies the break-even rule of ski rental: it copies
once the gain, over the time that the overload has lasted, would have paid for the copy. Only the copy is charged, because the overload delay
already covers the redirects. In the trace test, a hot shard with partitions of that size moves nothing for 20 s and is balanced after 80 s.

That rule does little for partitions of 50,000 entries, whose copy is repaid within the 3 s of the overload delay: `peak` on 160 hosts made 143 moves for load
in 40 s. Charging the redirects too left two trace tests above 1.25 times the mean, and was reverted. Waiting out a hot spot of 30 s
conflicts with balancing a steady skew in 30 s.

## Existing directories near the threshold

In the same run two existing directories split 4.4 and 8.3 s after they became popular. The logs suggest that neither was detected late:

- The first had 5,150 writes/s, about the threshold. Its handover took 687 ms, and 16 of 32 holds timed out. That fits commits of about 220 ms on replicas
  that were saturated with listings: an open rename needs such a commit to end, so only fragments without one moved in time. No log confirms this,
  so the error now says whether a transaction was open, and how long a commit took.
- The second split began 25 ms after the balancer had moved the directory, so its 9,360 writes/s were probably the backlog of that hold.

A split that is not urgent now waits while commits are slow, and needs a sustained rate if the directory is large. A separate timeout for the
open renames would have broken the promise of a hold of 250 ms.
