# `recover-shard` took the list of nodes from one seed

**Found by** the membership tester, a model, with three scripts.

**Symptoms.** A seed had been down or cut off while a host was added. The command then continued from the seed's old replica and lost 1,000 files
that the new host held; or ran beside a majority on the new hosts, so that both sides answered; or revoked the new host and stopped the cluster.

**Cause.** It probed only the nodes of one `status`, and counted every voter that it had not probed as lost. The stale node could not catch up
either: it ignored a map fetch that showed a higher version than its own.

**Fix.** `AnsweringNodes` probes the closure of all addresses that any answering node knows, and checks the cluster id of each answer. It gives all
nodes the newest map before it changes anything, and refuses if one cannot fetch it, because every later step may ask any seed. A probe that
shows a leader ends that group's recovery. A node fetches from the sender of a fetch with a higher version.

My first version still split the cluster in one script: the new hosts had a controller, so none of them had a reason to contact the stale seed.
The controller's leader now sends such a fetch to up to four absent seeds or members each second. If the stale seed is also cut off, and the
command has no other running seed, nobody can know of the new hosts.

Pinning the command to the holder of the newest map was rejected: the garbage guard and the final check use their own clients.

**Tests.** `RecoveryMembershipTest.ContinuesFromANodeThatTheSeedDoesNotKnow`, `ReturningSeedFindsAMajorityOfNodesThatItDoesNotKnow` and
`CutOffSeedDoesNotRevokeARunningMajority`.

**Cost.** Up to 3 s more for each further round of addresses. A node that reaches the command but not its peers must be stopped first.
