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

## The generator's lateness, and new clients

16 pinned real-time nodes, 15 generator processes, 10M entries, `--rate 200000 --overload-rate 412500`; one run for each figure.
`colocated` and `remote` always had the same p99, which followed the generators' lateness. The timeouts at the start of the overload made
each process late for all of its 1,667 clients. Real clients do not share a CPU, so the overload now has its own processes. This changes
the method and not the product. The measured clients still send the target its normal share.

| Overload sent by | Lookup p99 ratio of other shards | Lateness p99, ms | New clients' ratio |
| --- | --- | --- | --- |
| All processes (10 to 30 s of steal time) | 5.9, 10, 38 | 5.5, 16, 52 | 2.9, 3.3, 5.2 |
| Nine separate processes (under 1 s) | 1.1, 1.2, 1.3 | 69, 32, 41 | 2.3, 2.4, 2.2 |
| The same, with all handshake threads on a spare core | 1.2 | 31 | 1.1 |

The first two rows also differ in steal time, so they do not show the change alone. A new client waits for a handshake thread, which on
a pinned node gets only what the real-time loop leaves. A forced sleep of 1 ms for each step would raise every lookup's p99 by about as much.

With the root's replicas paused, new clients had a p99 of 197 ms, 12 times the quiet one. Wrong guess: both referred nodes were paused
(2.5% of clients), and the selector waited 200 ms. A shorter wait alone left 193 ms. A client that shares handshakes with others also
joined the connectivity probe's fetch from a paused node. Without that, the slowest took 73 ms, on 14 nodes of a busy host whose quiet p99 was 100 ms.
With the controller overloaded, new clients had 5.3 times the quiet p99. That was not traced.

The simulator does not show these misses ([../bugs/new-clients-miss-isolation.md](../bugs/new-clients-miss-isolation.md) has the tests). It has no handshakes. At its default CPU costs, a new client's p99
rose 1.1 times beside 500,000 lookups a second on another shard, and 1.4 to 1.5 times beside 280,000 requests for the controller's events (8 seeds).
With ten times the costs and a tenth of the rates, it rose 2.3 to 2.8 and 3.1 to 3.5 times. No measurement supports such costs.
