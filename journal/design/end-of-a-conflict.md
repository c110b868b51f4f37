# When a conflict between histories ends

A node withholds garbage while it knows of a conflict. That [used to expire](../bugs/fork-forgets-its-conflict.md) after an hour of silence, and a fork then freed the data of intact files. But a conflict that never ends stops the intact side's collectors for good,
and the backlog fills its memory. To a node, a stopped intact side and a destroyed fork are the same silence.

| Option | Verdict |
| --- | --- |
| A longer expiry | The same loss, later |
| A suspension `fork` in each shard's queue, ended by `garbage resume` | Replicated, and valid at every feature version. But the documented procedure would need a further step, and a shard without a leader would miss it |
| A new command that dismisses a conflict | It must reach the nodes that are down, so it needs a record in the map, and a controller with a quorum |
| A node of the other side has left this cluster, or an empty node has joined at its address | Chosen. It is the [same evidence](evidence-that-a-history-has-ended.md) that the controller needs for a shard, and the procedure supplies it |

The rule works because the two sides differ in one way. Each fork starts from the disk of a node that the intact side has had as a member, so the intact side can always remove one. The fork usually has no record of the intact nodes, so it cannot by accident.
Both sides issue the same ids, so the record must have the peer's join token too. The nodes that joined the fork are unknown to the intact side. So one removal lets all present conflicts expire, an hour after the last contact as before.

A conflict of only logs names a member of the same map. It ends when that member is removed, or has answered for 10 s that no replica of it has diverged; a replica can suspect a conflict that later proves false.
Our first test of it failed: once a witness was replaced, only the witness notices the conflict, so the other nodes delivered even while it ran. A node with a diverged replica now tells 64 members each second.

**Cost.** A fork that is only switched off, and whose nodes stay members, stops the delivery until `admin remove`; `status` lists the nodes that withhold it. An operator who keeps the restored side, and destroys nodes that it never knew, must start an empty node at one of their addresses.
A running witness now counts as a conflicting node, so the controller does not rebalance until the operator has chosen. While a conflict lasts, a node sends one message a second to each such peer.
