# A leader behind a long network queue keeps its shards

Found by a model as developer, on [152 servers](../design/second-run-with-four-billion-entries.md) of which a few lost half of their cores to steal time.

**Symptom.** Such hosts delayed packets by seconds, and their nodes stayed `link_congested` for up to 90 s without declaring a fault. Their shards' requests timed out.

**Causes.** Two, each of which keeps the leadership in the simulator.

1. Any delay that any peer states excuses a node's lost probes as the effect of load. That starts at 20 ms, and the nodes logged 5,756 such episodes in 90 s, so some peer nearly always had one.
2. A handover waits 120 ms for its target to acknowledge the last entry, and then proposes the held writes. With a longer round trip and any writes, each attempt times out. Only the timeouts for leaders, quorums and reads follow the link's delay.

These attempts were reverted:

| Attempt | Result |
| --- | --- |
| In `LinkMonitor::IsCongestedByLoad`, a peer's delay excuses a node only if it is at least a quarter of the node's own. A congested node also probes without a missed ping | In the simulator, the node declares its fault after 10 s, and still cannot hand over; the extra probes are not needed. In one run on 114 servers, no node declared `packet_loss`, and more requests failed than without it |
| That, and `Leader::TransferLeadership` adds `GetCongestionAllowance` to its deadline | The test passes. But four tests of bursts on congested links then have elections: handovers succeed that used to time out |
| The allowance only while the replica avoids leadership | The same four fail |
| Only while the whole node does | The same four fail. So nodes avoid leadership at times during a burst. That was not traced; by the code, they count as isolated, or their datagrams as blocked |

**Fix.** Two rules, which change only timeouts:

1. Load no longer excuses lost probes once all of a node's round trips have exceeded 400 ms for 10 s, unless a third of its peers state a quarter of that delay.
2. A handover whose target catches up too late doubles the timeout of the next one, by up to 3 s. That applies only to a node with a local fault, and to a leader that must leave its group, as in a drain. So the tests of bursts still have no election.

**A failed variant.** The first rule began with the node's standing delay, from 900 ms on. The node declared its fault, and withdrew it 250 ms later: after 10 s without a loss, the estimate takes a queue for a longer route, and starts again at 0.
So the rule uses the round trips themselves. For the same reason the second rule does not use the link's delay.

**Cost.** If the target of such a handover fails, writes wait for up to 3 s instead of 120 ms.

**Not verified** on separate machines. A round trip of over 3 s still prevents a handover, and a shard with two replicas still needs the slow one.

**Tests.** `NodeWithAFarLongerQueueThanItsPeersHandsOver`, which was an expected failure, and `LeaderWithALongRoundTripLeavesDuringWrites`.
