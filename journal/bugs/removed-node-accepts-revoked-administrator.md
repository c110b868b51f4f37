# A removed node executed the commands of a revoked administrator

- **Found by** a model as tester, on real processes.
- **How it showed.** For up to 0.44 s after `credentials revoke` had succeeded, the holder could turn the balancer off through a removed node that still ran.
- **Cause.** The revocation waits only for the members. A removed node gets no updates of the map, and nothing behind it checks the sender again.
- **Fix.** A node that is no member, or that is drained and so may have been removed, asks the controller for the revocations before each control request, and answers
  `unavailable` if it gets no reply. A check in the controller alone was rejected: quotas, garbage settings and relays go from the node straight to a shard.
- **Cost.** One call to the controller for each such request. `status`, `probe_replica` and `reform_group` are exempt, because a recovery needs them without a controller. For
  these, and for a node that was removed while it was cut off, a revocation applies from the node's next map.
- **Test.** `test_removed_node_executes_no_command_of_a_revoked_administrator`.
