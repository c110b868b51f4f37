# Flow control for calls between nodes

## Problem

On 144 servers, a burst on one shard spread to a hundred nodes. Each pending call was resent after 40 ms, to two replicas,
or 5 ms after a refusal. A rename whose prepare took 200 ms logged a refusal, sent an abort, and started again. Redirected
calls rose from 200 to 88,000 a second. A retry budget alone had been tried: aborts then reached 29,000 a second.

## Decisions

**Finding lost calls.** One option was to report each drop where it happens: a full queue, an unknown address, a failed dial, a
TCP timeout, an idle close, a relay without a route. That needs a path from each of those to the caller, and a lost reply
is dropped on the other node. Instead one probe for each group lists the pending ids, and the leader returns those that it does not
hold. It follows the calls on their connection, so it covers every cause. A reset and a dropped callback are still reported at
once, because they are the common cases of a failover.

**Slow renames.** A longer timeout would break the 500 ms of P4, and a timeout with an abort wastes the destination's work. So the
client is refused after 400 ms without a log entry, and the prepare goes on. The cost: that refusal is not final, so a client
that gives up reports `outcome_unknown`, where a logged refusal told it that nothing had happened.

**No batch of prepares.** The name hash ignores `.tmp`, so a checkpoint's renames are local; we had assumed otherwise. The
other renames of the peak are far less than one a second for each pair of shards. A batch would not fill, and needs a new kind of
log entry.

**Connections.** A full mesh is 2,000 TLS sessions a node at 1,000 nodes, which a host can afford, but not a hundred nodes on one
host. So the budget is for each host. Datagrams under a cluster-wide key would need no handshake, but a revocation could not end
them. For the accept queue we considered a second port (changes deployments), steering by source address (fails where clients
share a host with nodes), and a DSCP mark on the SYN, which we chose. A network that clears the mark leaves things as they were.

## Results

`rename_flow_control_test.cc`, in the simulator, one seed. Calls include probes, resolves, aborts and status queries. The round
trip is 15 ms unless stated. The new build also has the write queue and other changes of the same day.

| Case | Old: calls a rename, aborts | New |
| --- | --- | --- |
| Normal | 1.29 | 1.31 |
| Destination's disks take 80 ms, 1,500 renames | 1,109; 102,862 | 1.27; 0 |
| Round trip of 100 ms, 500 renames | 1,379; 39,929 | 1.49; 0 |
| 1% loss | 1.44; 0 | 1.28; 0 |
| The destination migrates | 1.58; 106 | 1.29; 0 |
| Redirects for 100 renames with a stale route | 100 | 1 |

The simulator loses single messages. It does not model TCP's retransmission timeout, so the old code passes the loss test too.
In the burst simulation, peer messages other than Raft fell from 4,015 to 1,755 a second before the burst. Status queries that
found a commit fell from 1,265 to 35 in that run: the old poll of 20 ms was shorter than an intent's normal life.

## Wrong guesses

- We expected a client's retry to be waiting whenever a slow prepare succeeded. With a longer client backoff, 672 of 2,172 prepares
  found none and were aborted: 2.18 calls a rename. The leader now replays the refused request itself.
- Halving the window down to 1 on late replies throttles a destination that is only slow. Lateness now stops at 16.
- With a round-trip sample from every reply, one resumed peer would lengthen the timers for all. One bounded sample is taken in each round trip.
- Delaying commits by half a round trip saved nothing (1.36 calls against 1.35), because they already leave with the next prepare.
- A read of an in-doubt path takes up to five round trips (78 ms, against 30). Answering "pending" as of the query's arrival would
  save some, but a follower may already have served the commit. We left it.

The window, the probes and the timeouts were not measured one by one.

## A cut between two working nodes

After a partition of one of 142 servers had ended, 339 writes timed out over 40 s. That host and a second one each made 11 to 20 connection attempts a second and searched for leaders, while
no host accepted more connections than usual. So the link between them was probably still down, and both led their shards: no election could help the renames between them.

The relay tree was no option, since its own links may be the cut ones, and it passes through the controller's leader. Instead the callee's other replicas forward a probe, and the one whose probe
is answered first becomes the proxy. They have a working link to their leader, and forwarding needs no state. In the simulator, with a round trip of 20 ms, the first rename after a cut takes under 500 ms.
