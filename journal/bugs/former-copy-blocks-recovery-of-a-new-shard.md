# A former file copy blocks the recovery of a new shard

Found by the combination simulator, seed 2933910515 at 80db38b2: "the recovery did not complete". The simulated operator is fixed. The product's refusal is safe and unchanged, but its advice is costly.

**Symptom.** Node 4 gets an old file copy at 5.1 s, and the cluster settles. It crashes at 9.9 s. Shard 5 is created at 10.8 s with the voters 2, 4 and 5. At 12.0 s, nodes 2 and 3 are lost and node 4 restarts. Shard 5 elects no leader, and `recover-shard` refuses because nodes 4 and 5 answer. It advises stopping the nodes with old disks.

**Wrong guess.** We suspected the end block of a segment, a new sign of a copy. In a debugger, `has_same_files` is false only for new logs and for the two injected copies, and true at the restart at 12.0 s.

**Cause.** A copy may have forgotten a whole replica and its votes. So each replica that its node creates later starts unverified too (`ReplicaDirectory::CreateReplica`, as in 0.3.0). This one needs the lost voter. The simulated operator only repeated the command.

**Fix.** From the third such refusal on, the operator stops a voter of the refused shard, if `status` shows it as a blocked copy and a fault has really given it one. The node then counts as lost. A node that the product takes for a copy without cause still fails the seed. No checker or limit has changed.

**Test.** On 80db38b2, the seed fails without the change and passes with it. On later commits it takes another path, without a file copy, so no fixed seed is known to reach the new branch.

**Open.**

- Node 4 was also the last replica of shards 3 and 4. With it stopped, the command asks for `--allow-empty`, and the simulated operator gives up both. A real operator should not. `status` advises `--accept-copy`, and one could also recover the other shards first. We tried neither.
- By the code, a node that was rolled back at block level can block a new shard in the same way. `status` does not show it as a copy, so the simulated operator would not stop it. No seed has shown that.
