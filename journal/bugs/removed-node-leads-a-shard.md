# A shard that a removed node led counted as lost

**Found by** the membership tester and the history tester, both models.

**Symptoms.** Nodes started once with empty disks, which removed their old ids, and then with their intact disks. `status` showed their shard without
a leader for ever, nothing was rebuilt, `/health` advised emptying the directory, and `recover-shard --allow-empty` erased the shard.

**Cause.** The controller, `status` and `recover-shard` ignored removed nodes, although Raft still counted them as voters.

**Fix.** When a removed node reports while a group's record names it, the controller makes it `DRAINING` with `is_removal_pending`. So every reader of
the map treats it as a member without a change. It is removed again when its replicas are replaced, or after it has been down for the replacement
delay. `recover-shard` probes removed nodes too, since the controller may be down.

**Tests.** `RecoveryMembershipTest.RemovedNodesThatReturnHandOverTheirShard` and `RemovedNodeCanBeTheSurvivor`.

**Cost.** A removed node can reappear in `status` as `draining`.
