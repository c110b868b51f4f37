# Read confirmation

Every read needs a quorum's confirmation that starts after it arrived. A message between nodes costs 10 µs as a datagram and
nearly 20 µs over TLS (both ends), and a lookup's whole budget is about 10 µs. So the number of messages decides the cost.
[Replication](../../docs/replication.md#reads) has the mechanism and the safety argument.

## Decisions that date from 0.1.0

- **A round goes to one follower.** Two messages instead of four. An overdue round goes to everyone. A fixed 1 ms fallback would
  fire on every round across a 2-3 ms tunnel, so the delay is twice the smoothed round trip.
- **A follower's request is its own confirmation.** The follower was in term T after the read arrived, and the leader is in
  term T on receipt. With three voters that is a quorum, so a follower read is one round trip instead of two.
- **Identifiers.** Requests carry a random 64-bit nonce. A boot counter was rejected: an old disk repeats it.
- **Reads survive a change of leader.** Failing them would turn a 3 ms failover into a client retry.

## Datagrams

In 0.1.0 a round was an empty append over TLS, for each shard, with two in flight. On a slow network a read therefore waited
for a free slot before its own round trip, and each round flushed the whole replica on both nodes.

- Rounds stay numbered for each group, and the node only starts them together. One sequence for each pair of nodes would
  save about 20 bytes for each group, and move the quorum test out of the core that the unit tests drive.
- The follower does not test whether it is a voter. The leader's latest membership decides who counts, as it does for commits.
- A confirmation does not restart the follower's election timer, except with leases. A datagram that arrived after the reset
  of the connection would otherwise delay the failover by 240 ms.
- Blocked datagrams are detected below Raft, by probes. With only Raft's retry, every read of a quiet node would wait for a timeout.
- The first follower to reply used to stay the target, so the groups of one node could settle on different followers. Targets are now
  chosen again every 250 ms. In the unit test's four growing clusters, placement's new tie-break raised the leaders whose shards
  all share a follower from 47 to 99 of 104. Its effect on CPU was not measured, since the runs below have one shard for each node.

The injected bug `accept_old_confirmation` fails two Raft tests, one with a stale read on a deposed leader that gets replayed datagrams.

## The forms, and the spacing of rounds

`lookup` on 16 pinned nodes of one host, 4M entries, alternating runs of 2 s: three at 1,000/s, and two at 700,000/s with 3,000
clients (0.1 to 0.3 s of steal each). The row without confirmation is the bound for leases.

| Form | Quiet p50 ms | Loaded p50 ms | Loaded p99 ms | Server µs for each lookup | Rounds/s a node |
| --- | --- | --- | --- | --- | --- |
| Rounds, 1 batching interval apart | | 0.68, 0.68 | 1.7, 1.5 | 17.1, 17.2 | 4,000 |
| Rounds, 2 | 0.45, 0.54, 0.47 | 0.71, 0.70 | 3.4, 1.6 | 17.1, 16.5 | 3,400 |
| Rounds, 4 (chosen) | | 0.80, 0.78 | 2.5, 1.9 | 16.7, 16.2 | 2,500 |
| Three hops, 1 | | 0.59, 0.69 | 50, 122 | 19.0, 19.2 | |
| Three hops, 2 | 0.39, 0.44, 0.44 | 0.52, 0.67 | 3.4, 124 | 18.7, 19.2 | |
| No confirmation | 0.29, 0.30, 0.35 | 0.38, 0.38 | 1.2, 0.9 | 15.2, 15.5 | |

**Spacing.** I first chose 2 for its latency. A profile of `peak` then showed 4,000 rounds a second taking 7% of each core: unlike a
limit on rounds in flight, a limit in time does not slow down when the nodes get busy. 4 costs 0.1 ms, and leaves more CPU.

**Three hops** (client, follower, leader, client) saves one wake-up, but costs 2 µs more. A forwarded lookup carries its reply key and
its principal, so a datagram holds only a few, and there are twice as many peer datagrams. A compact encoding might close part of
that gap. It also needs a fallback for firewalls that drop a reply from another address. [three-hop.patch](three-hop.patch) is
the measured prototype, which has neither, and no tests. It applies to the commit "Batch proposals and appends in time on a loaded node".

**The quiet lookup did not get faster.** I guessed that TLS and the flush were much of it. In one series of runs 0.1.0 took 0.47 and 0.47 ms,
datagrams 0.45, three hops 0.40, and no confirmation 0.28. The time seems to go into waking an idle virtual CPU, about 0.09 ms for each hop
between nodes, so no form reached the goal of 0.25 ms. Polling while a round is in flight was not tried.

**Leases** would save 1 µs and 0.4 ms under load. They stay off: a clock that stops during a pause gives a stale answer, and the
failover after a kill takes 240 ms instead of 3 (simulated). A follower flags the replies that grant a lease, so nodes may differ in
the setting. A follower that restarts without leases within 120 ms of granting one would not honor it.
