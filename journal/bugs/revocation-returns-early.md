# `revoke` reported success while nodes still accepted the credentials

**Found by** the membership tester and the tester of the manual's caveats, both models.

**Symptoms.** With one relay of the cluster map paused, creates that started 437 ms after the command were acknowledged. With a shard's majority
cut off, the revoked client read and wrote 25 s later, and the command had exited with 0.

**Cause.** The command returned at the controller's commit.

**Fix.** The controller's reply has the map version. `revoke` and `rotate-ticket-keys --retire-previous` ask each node for its version, and tell those
that are behind where to fetch it. They name the nodes that stay silent or behind, and fail if those are a shard's majority. The command asks the
nodes itself, because a revoked node may be the controller's leader or the node that took the request.

A recovered controller can lack a revocation that only the lost nodes knew. No copy of it is left, so `recover-shard 0` warns. It does not retire
the ticket keys: every client would need a handshake in the middle of the outage.

**Test.** `test_revoke_names_silent_nodes_and_fails_if_they_are_a_majority`.

**Cost.** One connection to each node, and 3 to 6 s if a node is down.
