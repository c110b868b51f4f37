# Isolation between shards

## Method, and its limit

`ridgeway-bench run isolation` on 8 nodes, with 25,000 clients that use every shard and 40,000 requests/s. Other work kept the
32-core host at a load average of 40 to 100, and the quiet p99 was 5 to 7 ms instead of well under 1 ms. So the `remote` shards,
which share nothing with the target but the generators, are the control: a difference between `colocated` and `remote` is the
cluster's, and the rest is the host's and the generators'. Each figure is one run.

## A replica without a majority stalled its neighbours

With all replicas of one shard paused, other shards lose their majority too. Their surviving follower queued reads until the
read timeout, and then rejected thousands in one iteration, each with a route update and a datagram.

| Lookup p99 in the fault | `colocated` | `remote` |
| --- | --- | --- |
| Reject all at once (two runs) | 107 ms, 100 ms | 21 ms, 25 ms |
| Reject 8 frames in an iteration | 36 ms | 36 ms |

Wrong guess: the paused follower delays read confirmation. It does for one round of 1 ms; after that the other follower is the
target. What remains is that the leader can no longer take the faster of two followers: with the leader's node paused, the
`colocated` p99 rose 1.7 times and the `remote` one 1.06 times.

## An overloaded queue sets the length of every iteration

A lookup needs about four iterations on two nodes, and follower reads spread an overload to all of a shard's nodes. With
400,000 lookups/s of one file:

| Datagrams of the overloaded queue in an iteration | `colocated` p50 | `remote` p50 | Goodput |
| --- | --- | --- | --- |
| No overload | 0.47 to 0.65 ms | 0.47 to 0.64 ms | |
| 32 | 2.75 ms | 0.83 ms | 414,000/s |
| 8, while another queue is active | 1.81 ms | 0.54 ms | 412,000/s |

The small batch starts at a queue delay of 20 ms. A lower threshold would let a short burst at high load reduce the capacity and
so sustain itself. The p99 of both classes was the generators' lateness (45 to 78 ms), so it says nothing. The median suggests that a
colocated shard misses the factor of 2. Serving by CPU time in turns of 50 µs was not tried.

## New clients

A new client picks a random seed, and the kernel of a paused node accepts its connection. With 3 of 8 nodes paused, the p99 of
the first lookup was 2.2 s: the ticket fetch backed off to seconds, and each later query picked a random node again. Now the next
seed is tried after 25 to 50 ms, and the query goes to the node that issued the ticket: 190 to 340 ms, and 60 ms with one node
paused. A factor of 2 would need parallel handshakes from every client, which would double the cost of a cold start.

Wrong guess, in the last sentence: the race need not be between handshakes. A client now connects to three seeds and closes its half at
once. A paused node's kernel accepts, but only a running process closes its half too. The handshake goes to the first that does.

| First lookup's p99, 8 nodes | Quiet | One node paused | Three paused |
| --- | --- | --- | --- |
| Next seed after 25 to 50 ms | 34 to 41 ms | 64 ms | 302 ms |
| Three probes | 46 to 60 ms | 42 ms | 40 to 50 ms |

The quiet figures differ with the host's steal time. A cold start of 25,000 clients on 8 cores took 6.6 and 5.9 s before, and 5.4 and
6.3 s after.

## The controller's queries

640 outstanding `events` requests, each answered with up to 4,096 events, raised the lookup p99 of the controller's nodes 60 times
and caused two elections. Each reply is now a page of 256, and the costly queries pass a queue of 50 a second, on the entry node and on
the controller: 1.4 times, and no election.

## A follower that reported a pause as a queue

After a pause of 4 s, the leader's first batch recorded a queue delay of 4 s. Followers told clients to wait that long, and one write in
8,000 reached its timeout of 10 s. The reported delay is now at most 200 ms, the age at which a node drops datagrams.

Timeouts at a paused leader that had recently been busy also started the client's pacer, which then delayed the write to the new leader.
With pacing only on a follower's word, the slowest write after a pause fell from 699 ms to 436, 486 and 319 ms.

The two other seeds were first taken at a stride of a third of the list. That is also how replicas are placed, so with one shard's
replicas paused, the first lookup's p99 was 177 to 196 ms on 16 nodes. Drawn at random, it was 10 ms against a quiet 8. One more run, of the
root's shard with 16 nodes on 9 cores and 20 vCPU-seconds of steal, had 4 times the quiet p99 in every class, unaffected shards included.
