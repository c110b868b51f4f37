# A starved or unreachable leader kept its leadership

**Found by** the overload tester and the history tester, both models. Beside 20 busy loops, a leader's write p99 was 3.4 s while its followers were idle. A leader that got no packets from
clients failed all writes for 40 s, and `status` said settled.

**Cause.** Only a stalled disk, or blocked datagrams of its peers, made a leader hand over.

**Fix.** `Group::AvoidLeadership` hands over, and declines transfers for 10 s. Two detectors call it:

- A node's loop is runnable for half of the time, runs for under a quarter of that, and has a write p99 of 50 ms, for two windows of 0.5 s. A follower that is as starved
  declines, so a host-wide shortage moves little.
- A follower sees the same write again after 90 ms, and such retries are at least an eighth of the applied writes. It tells the leader, which hands over unless it has itself delayed a write
  meanwhile. Matching the write's id keeps the retries after a failover or an outage from counting. It covers lost replies too.

**Tests.** `leader_handover_test.cc`.

**Cost.** While the fault lasts, the controller returns the leadership after each such period, and writes wait for another handover.

## A few clients

The handover did not help a few clients that cannot reach a leader which serves many others: all their writes timed out. A handover for them could move the fault to other clients.

**Fix.** After 500 ms without any reply from a leader that a follower names, and that states no overload, the client sets a flag in its writes and sends them to followers. `WriteForwarder`
passes each frame and its principal to the leader, and the replies back. To the shard, that is a delayed copy, so the retry table covers it.

**Rejected.** Letting the follower decide: it cannot tell a slow commit or a lock wait from a cut, and its answer would make the client take it for the leader. The client can, because a leader
refuses a waiting write after 450 ms.

**A mistake.** The first version trusted one timeout and one follower's reply. But an overloaded leader drops overdue attempts, which time out after 430 ms, and its followers state no delay
while send intervals keep its queue short. Clients then began to forward 14,000 times in `WritesRecoverFromAnOverload`, which failed for 8 seeds of 20. Forwarding now needs four
successive timeouts, and no overload in the last 3 s; no seed fails.

A tester of the fixes, a model, found that a firewall's prompt rejections did not count as timeouts. They do now. And only the reply to a write ends the forwarding, since TCP alone may be blocked.

**Tests.** `WriteForwardingTest`, `RejectedWriteTest` and `OverloadCausesNoForwarding`.

**Cost.** The first write takes over 500 ms, later ones one more hop, and one every 5 s a timeout. The flag is stored in the log, and has no effect there.

## An overloaded leader

By that rule, a client that was cut off from an overloaded leader never forwarded, and its writes timed out. Lost writes cannot tell a cut from an overload.

**Fix.** After 1.5 s of silence in an overload, each lost write causes a probe of the leader's node service, which has its own queue, at most every 200 ms.
Two lost probes start the forwarding. With 3,000 clients that overloaded six simulated shards for 2 s, all 1,386 probes were answered.

**A second bug.** `OverloadCausesNoForwarding` then failed, with one client that forwarded. Two guesses blamed the probes. A trace showed an older gap, which their timing
had exposed: the client had learned of the overload only from a follower's late reply, which did not count. Now each reply with a send interval does.

**Test.** `BlockedClientTest.ClientThatIsCutOffFromAnOverloadedLeaderWritesThroughAFollower`, which was an expected failure.

**Cost.** The probes. The first write after the cut took 4.5 s in that test.

## A client that misses the overload

`OverloadCausesNoForwarding` failed again when unrelated commits shifted the random stream, and then on 4 of 12 seeds, each time for one client of 3,000. The first suspect, the followers' own forwarding, was not involved.

**Cause.** The client took the absence of a stated overload as evidence of a cut. A follower states its leader's delay only while log entries show one, and the leader's queue drains briefly
during an overload: in one period of 200 ms, 89 of 1,819 redirects stated nothing. A client that had lost four rounds of writes, and whose first reply was such a redirect, forwarded without any probe.
On one seed, the client had heard of the overload before its first lost write, which resets that state.

**Fix.** A client that has seen no overload probes the leader's node after the third lost round, and a reply counts as a stated overload. No seed of 24 fails. That test now has about 2,000 probes.

**Rejected.** A longer memory of the overload at the follower (not built): it would only narrow the gap, and would delay the forwarding after every short queue.

**Cost.** One probe for each such silence. If the network loses only a client's large writes, which use TCP, the forwarding starts after 5 s instead of 500 ms, as it did in an overload.
