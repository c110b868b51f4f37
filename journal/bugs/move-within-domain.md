# The loss of one host stopped a shard whose replica moved within it

**Found by** the tester of the documented caveats, a model: a host failed during the drain of one of its nodes, and up to three groups had no leader afterwards.

**Cause.** A move promoted the new replica before it removed the old one. Two of the four voters were then on that host, and a majority needs three.

**Fix.** Joint consensus for one pair of voters. The membership lists both as voters and names the pair, so code that only contacts the voters is unchanged. Everything that
counts them uses one function: elections, commits, both kinds of read round, the leader's timeout, the space level, the clocks, `recover-shard` and the checks of a revocation. Earlier
memberships keep their encoding, and a group that an upgrade finds with four plain voters finishes as before. The node passes the failure domains to the leader,
because two concurrent drains could otherwise be paired across domains.

Removing first was rejected: with two voters, the loss of either other host would stop the shard.

**What the random runs found.** 4 of the first 800 seeds ended without a leader. In each, the longest log was on a replica that was no voter by that log, while the others
needed its vote or had taken its position as their vote floor. Three had fetched their own removal from another follower, for a read without the leader. The fourth appears to be a learner with the
last entry of a leader that then lost its disk. By the code, single-server changes had the same hang. Such a replica now campaigns when a candidate with a shorter log asks for its vote.
If it wins, it commits one entry, serves nothing, and steps down.

**Tests.** `VoterReplacementTest`, `MembershipChangeTest`, `JointQuorumTest`, `ConsensusTest.RemovedVoterWithTheLongestLogPassesItOn`, and
`RandomFaultsTest.InterruptedMembershipChangesAreSafe`, which partitions the network as a replacement starts or ends. Its default 30 seeds catch both injected bugs:
`joint_quorum_ignores_old_voters` on 19, and `joint_quorum_ignores_new_voters` on the second.

**Cost.** A new kind of log entry. A move needs as many entries as before. It now waits if the new voter lags after its promotion, until the controller chooses another destination.
