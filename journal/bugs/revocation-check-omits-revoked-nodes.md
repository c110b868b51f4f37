# `revoke` left the revoked nodes out of its check

**Found by** a tester of the revocation fixes, a model.

**Symptom.** Two of a shard's three nodes were cut off, and the credentials of one or both were revoked. The command exited with 0, and those
credentials created a directory 5 s later.

**Cause.** The check omitted the nodes with the revoked serial, because they exit. One that is cut off does not.

**Fix.** The command asks them too, and counts them toward a shard's majority unless they confirm. It cannot tell an exit from a lost connection,
so it omits only the warning, and only if all unconfirmed nodes are revoked, were up, and are now silent.

**Test.** `test_revoked_node_counts_toward_the_unconfirmed_majority`.

**Cost.** Revoking a node takes up to 3 s longer.
