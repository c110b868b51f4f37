# A node with an expired certificate kept its leaderships

**Found by** the connector tester, a model. After a healthy node restarted, creates over TCP timed out for good.

**Cause.** Raft did not know of the expiry, so the node won elections. The controller asked it to hand over to one fixed voter: the restarted one, to which it cannot connect.

**Fix.** An expired node avoids leadership as one with blocked datagrams does: it declines transfers, campaigns last, and hands over to any
voter that replies. The controller's special case is deleted.

The same tester saw that the node also kept its replicas, although it can neither restart nor reconnect. Placement treated it as a node that is
briefly silent. It now moves them as it does those of a failed node.

**Tests.** `tests/simulation/cluster/expired_leader_test.cc`. **Cost.** The replicas are copied away, and back after a renewal.
