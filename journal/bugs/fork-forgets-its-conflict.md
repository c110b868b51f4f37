# A reported fork delivered garbage through a new node, or after a restart

Found by a model as tester.

**Symptom.** `status` had reported the conflict. A collector still got the location of an intact file from a node that joined the fork later, or from one that restarted while the intact nodes were paused.

**Cause.** Only the node that answered `read_garbage` [checked](garbage-delivery-beside-a-fork.md). It kept its conflicts in memory, and the controller's leader forwarded each of them once, to at most 64 members.

**Fix.**

- A shard's leader that knows of a conflict of maps answers each probe and read of its queue with nothing. That covers a caller in its first second.
- The controller's leader forwards a conflict to 64 further members each second, and so to each that joins. It starts over only after a new message from the peer. A forwarded message renews the conflict, so leaders that repeated old ones would keep it from expiring.
- From feature version 7 on, a node stores one lineage message of each conflicting peer in `cluster-map.conflicts`, and compares it with its map again at the start.

A restored conflict withholds garbage, but isolates the peer only once that has confirmed it. Otherwise a fork that was down during a recovery of the intact side would ignore its revocation for ever.

**Not chosen.** A record in the cluster map would be replicated and have one expiry. It needs new messages and a change of the controller's apply, for which there was no time, and it would not help a side whose controller has no quorum.

**Cost.** A restart no longer ends the warning or resumes the delivery: it starts the hour again, unless a node at that address agrees. During a conflict, a leader parses each call twice, and the controller's leader sends up to 64 messages a second for each conflicting peer.

**Second fix.** Three cases remained: a restart below feature version 7, the expiry an hour after the last contact, and a conflict of only a shard's logs, which lasted 10 s in memory.
The file is now written at every version, since 0.3.0 ignores it. A conflict [ends only on evidence](../design/end-of-a-conflict.md). Conflicts of logs are stored too, and a shard's leader checks them.

**Still open.** A crash can precede the write of a conflict, by up to a second for one of logs. That fork is then like one that has had no contact.

**Tests.** `ForkGarbageTest`, `ForkGarbageBeforeUpgradeTest` and `LogConflictGarbageTest`.
