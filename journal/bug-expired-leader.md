# A node with an expired certificate kept its leaderships

**Found by** the connector tester, a model. After a healthy node restarted, creates over TCP timed out for good.

**Cause.** Raft did not know of the expiry, so the node won elections. The controller asked it to hand over to one fixed voter: the restarted one, to which it cannot connect.

**Fix.** An expired node avoids leadership as one with blocked datagrams does: it declines transfers, campaigns last, and hands over to any
voter that replies. The controller's special case is deleted.

**Test.** `tests/simulation/cluster/expired_leader_test.cc`. **Cost.** None.
