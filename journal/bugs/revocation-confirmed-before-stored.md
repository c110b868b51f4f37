# A node confirmed a revocation before it had stored it

**Found by** a tester of the revocation fixes, a model.

**Symptom.** All nodes were killed right after `revoke` had exited with 0. A shard's majority restarted without the controller, and accepted a write
of the revoked client.

**Cause.** A node reported the version of the cluster map in its memory, and wrote the file 100 ms to 5 s later.

**Fix.** The command probes the group `kNodeService`. The node then starts its scheduled write at once, and reports the version on disk. Recovery
and backup still get the version in memory, since they look for the newest map.

A command that revoked its own credentials could no longer probe, and took the node's refusal as the confirmation. It now first *prepares* the
revocation: the nodes store the serial, and refuse it only after a restart. The command confirms that, and then sends the revocation itself.

**Tests.** `test_node_confirms_only_a_stored_revocation` and `test_revocation_of_own_credentials_fails_until_it_is_stored`.

**Cost.** Usually one more round of probes, after 50 ms. If a command is killed between its two steps, only the nodes that restart refuse its
credentials, until it is repeated.
