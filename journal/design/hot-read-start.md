# The start of a hot read, and one node's queue in a nearly full cluster

**Problem.** With two threads a node, `hot-read` at 600,000/s had a p99 of 255 to 312 ms for one file in two of three runs. And with either layout, its start had a p99 of about 250 ms.

Simulated figures are single runs of `ridgeway-simulate-burst`, as p99 / slowest in ms. The start is `--nodes 8 --clients 25000 --capacity 120000 --hot-read 5 --background 0
--start-idle --round-trip-ms 0.15`. It reproduced the real p99.

## Capacity

The load model divides frames by busy time, which covered only the state thread. By a calculation, the plan then gave the leader about all that its I/O thread could serve. The busy time is now that of
the busier thread. Real runs with that and a new pacer, on 8 nodes of 2 threads, had 50 / 282 and 53 / 272 at the start, 1.9 / 10 and 1.8 / 33 for one file, and 20 / 238 and 19 / 227 for the moving subtree.

## The start

Plans travel in replies. 25,000 idle clients talk only to the three replicas, whose replies are late, so they stay uninformed and keep sending there. Their first lookups alone take the leader 208 ms.
A trace of each slow call showed queues of over 200 ms at the *followers*, from hedges and from clients that suspected the leader.

| Variant (each includes the previous kept ones) | First plan, ms | First 0.25 s | Attempts in 0.5 s |
| --- | --- | --- | --- |
| Before | 64 | 243 / 388 (in 0.5 s) | |
| **The queue's arrival times give the offered rate; a leader with a backlog gets no reads; lookups that wait there are resent** | 24 | 241 / 367 | |
| A query for plans to another node, beside each hedge | 24 | 328 / 405 | 1.51 |
| The same, and all waiting lookups are resent | 24 | 340 / 420 | 1.59 |
| **The hedge itself goes to a node without a replica, and the route query waits for its refusal** | 24 | 20 / 74 | 1.12 |
| **The leader decides when its peers answer, and not at the next tick** | 14 | 19 / 21 | 1.12 |

With 16 nodes of 65,000/s the last two rows gave 184 / 288 and 14 / 18. With 8 nodes of 105,000/s, at 84% CPU, the last gives 27 / 138.

**Wrong guess:** that an early plan was enough. It gained nothing alone. And the cluster has only a quarter to spare, so each further datagram of all clients costs 26 ms of all nodes: telling them by an extra query was worse than not telling them.

About 30,000 lookups still wait for one timeout of 11 ms. That is 0.4% of a run of 12 s, but more than 1% of its first 2 s. Only forwarding by the leader would avoid it.

| Not built | Why |
| --- | --- |
| Each hedge is relayed | A general overload would pay 10 µs for each, and a relay may send its batch to the dead leader |
| An idle client reads from a random replica | Each quiet lookup would depend on the followers' disks |
| Deleting the peer samples | A queue alone does not tell one hot shard from a general overload; see below |

## The moving subtree

The prediction needed 16 hot reads in a row, and four times as many after each wrong one. So a subtree with a few files on a cold shard switched it off before the next move. This was found by reading. The rule is now
25 of the last 32 reads. Its cost: a client that reads over three quarters through relays also relays the rest.

## On real nodes

One run with 8 nodes of two threads and 25,000 clients, with the changes above but without the next section. **It misses the target of 5 / 100,** and the remaining tail is not traced. A slowest lookup of over
210 ms suggests one that got no hedge. The generators are also nearly saturated on that host.

| `hot-read` at 600,000/s | Before | After |
| --- | --- | --- |
| The start | 50 / 282; 53 / 272 | 23 / 254 |
| One file | 1.9 / 10; 1.8 / 33 | 3.0 / 8 |
| The moving subtree | 20 / 238; 19 / 227 | 14 / 213 |

`isolation` had a lookup p99 of 3.5 for the target, 2.2 on the same nodes and 2.1 elsewhere. Of 1,100,000/s offered, 870,000 were served, and none failed.

## One node's queue

At 80% CPU a node is saturated below 1.4 times the typical rate, so the rate detector is late or silent. A queue that lasts 20 ms now starts a plan if two thirds of the peers have none.
With `--nodes 8 --clients 8000 --capacity 35000 --round-trip-ms 0.15`, for the lookups of all shards:

| `--background`, `--hot-read` | Before: first plan; lookups | After |
| --- | --- | --- |
| 0.58, 0.5 | 295; 15.7 / 37 | 45; 6.3 / 11 |
| 0.64, 0.4 | 385; 8.4 / 11 | 55; 6.1 / 10 |
| 0.58, 0.8 | 285; 144 / 362. The hot reads' p50 was 1.8 | 35; 117 / 274. **Their p50 is 56** |

| False trigger | Guard |
| --- | --- |
| A few dozen frames that arrive together look like twice the capacity | A backlog needs 256 frames, and a flood also 100 ms of the shard's usual rate |
| A stalled slow network delivers bunches | No queue trigger above a round trip of 5 ms |
| A peer reported the delay of its last frame, often one of an empty queue. A general surge then started 12 to 20 plans, and its p99 rose from 500 to 660 | Any late frame of the last 6 ms counts. None of 8 seeds has a plan |

The test of the last case had passed with its one seed, and would have failed with five of six others. This trigger was not compared on real nodes, and nothing here was run on separate machines.

## False plans after a general overload

`LookupsRecoverFromAnOverload` failed with a p99 of 4.2 ms, against a limit of 3.4. The queues of an overload end one by one, so about 0.8 s after its end the last one looks local. Its plan moved reads to saturated
followers, whose new send intervals prolonged the recovery by up to 0.7 s. Every seed with a late recovery had such a plan. One came from the older rate detector, and the others from the queue trigger.

| Guard | Seeds with a plan | Recovered p99, ms |
| --- | --- | --- |
| None | 1 of 8 | Up to 4.2 in the 8. Without a plan, 1.8 to 2.0 |
| No plan for 1.5 s after a queue that has lasted 200 ms | 5 of 16. The guard changed none of the 8 | Up to 147 |
| The same after a delay of 50 ms | 6 of 8, mostly chosen among the failures | Up to 184 |
| **The same after saturation without many first attempts** | 0 of 24 | 1.8 to 2.0 |

**Wrong guess:** that an overloaded node has a long queue. Send intervals hold it at 5 to 10 ms. What shows the overload is a loop that is always busy, while first attempts take under three quarters of its capacity
and are no more than a typical node's. A flood still starts a plan at once. The cost: a moderately hot shard waits up to 1.5 s longer after such an overload.

Even without a plan, the last calls that wait for a send interval end about 1.9 s after the overload, and the test measures from 2 s.

## Two tests that had passed by chance

Seven more bytes in each frame failed two cases of `CollapseTest`. With other seeds, both had failed before too.

`QueuesOnAllNodesStartNoPlan` had a plan in 1 of 8 seeds. Under saturation the normal rate is capped by the capacity, so a node with a typical load exceeded it. A queue now starts a plan only on a node that is busier than its peers too. One seed of eight still has a plan, from the rate detector at the start of all load.

`QueueOfOneShardNearCapacityIsSpreadAtOnce` needs a hot p99 under 20 ms. The three replicas together were 97% busy, so the plan left the leader saturated. It passed only if the clients' marks drained the queue before it reached the 11 ms of a hedge.

| Variant | Seeds that pass |
| --- | --- |
| Before | 2 of 8 |
| No marks from a hot shard; marks of 100 ms; ignoring marks for a hot shard | 2, 1 and 0 of 6 |
| A leader with a backlog gets no share, even without relays | 3 of 6 |
| **The plan takes its rate from the queue's arrival times,** 37,000/s instead of the lagging average of 28,000 | 4 of 8 |
| That, and followers are filled to 95%; to 100% | 4; 6 of 8 |
| **That, and a plan that a queue has started uses relays as soon as the followers are full** | 8 of 8, with at most 13.4 ms |
