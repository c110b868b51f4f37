# Slow clients must not move leaders

## Problem

On 384 nodes, 25,000 clients on eight overloaded machines caused 809 `leader_unreachable` handovers in a minute, and a delay of 500 ms on one machine caused 11. One write that returned to a follower after 90 ms
was enough, if the shard applied at most eight writes for each retry. At 25 writes a second, that always held. Each handover delayed all other clients, which then retried too.

The [detector](../bugs/leader-keeps-writes-that-it-cannot-serve.md) has a real job: if no client reaches a leader, their writes must succeed within 500 ms.

## Options

For the first 500 ms, a slow client and a client that gets no replies send the same datagrams. So no rule on that evidence can tell them apart, and the *response* has to be harmless.
The rejected options were reasoned through, not built.

| Option | Result |
| --- | --- |
| Hand over only if no write has succeeded | A leader cannot see that a reply arrived. The client's next write would show it, but a client writes to one of 384 shards about once a minute |
| Compare the retries with all frames of the leader's node | About 12 frames for each retry in that run, too close to the threshold of 8. An idle node would still yield to one client |
| Hand over only for many hosts, and leave the others to the client's own forwarding | That starts after 500 ms, so it misses the bound of `UnreachableLeaderTest` |
| The follower forwards the writes of that host; only many hosts move the leader (chosen) | No election for a slow client. All four cases of `UnreachableLeaderTest` stay under 500 ms |

Forwarding by the follower had been rejected earlier, for two reasons. It cannot tell a slow commit from a cut: so it asks the leader, which has that veto for handovers already. And the client takes the
follower for the leader: that is now intended, and saves it a timeout for each write, until the follower redirects it again after 10 s.

## Details

- The unit is the IP address, not the client. A follower samples 32 writes, so it would never list each of a machine's 3,000 clients.
- The first version missed the 500 ms on 2 of 9 seeds. Once one follower forwards, no write returns to the other, which therefore never began. So a follower that sees retries now also asks the leader,
  at most every 30 ms, whether it has confirmed a report in the last 12 s. That also renews the forwarding once without a new detection.
- It also counted only the hosts whose writes had returned, and missed a handover for 64 hosts, because forwarding ended the evidence first. Each host with a retry in the reported period now counts.
- From 16 hosts on, the follower forwards for all, which bounds its table.
- A limit on the cluster's handovers needs no controller: shard N may hand over only at the Nth quarter second of a cycle of the wall time. A wrong clock shifts one turn. With 384 shards a turn can be 96 s away;
  forwarding serves the clients meanwhile.

## Cost

While a fault lasts, the affected writes take one more hop, and every 20 s some wait about 250 ms for a new report. A follower forwards at most 5,000 frames a second, so a few client hosts that write more
than twice that to a leader that they cannot reach are throttled, where a handover would have served them. A follower of 0.2.0 reports no host count, and so moves no upgraded leader.
