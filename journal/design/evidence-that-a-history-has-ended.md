# When the controller accepts another history of a group

A leader that lacks the recorded entry is either a fork, or all that is left after the recorded voters were lost. [Recording a fork](../bugs/controller-records-a-fork.md) loses data, and refusing a legitimate restore costs availability.

| Evidence that the recorded history has ended | Verdict |
| --- | --- |
| Its voters are down in the map | Release 0.3.0. The flag is stale after each graceful restart |
| The same, but the controller's leader counts as up | Not built. It covers only the groups with a replica on that node |
| The leader has probed each voter, and waited 5 s for an answer | Designed first, and not built. It needs a timer for each group, and a power cut or a partition of 6 s still gives the shard to the fork |
| Its nodes were removed from the cluster | Chosen. It is a committed fact, and needs no clock, probe or state. A new process with an empty disk at the same address removes a node too, so the documented procedure needs no further step |

The rule was also too narrow in two other ways:

- A record lags behind a promotion. So its learners and targets count too, while its voters still have a quorum in the cluster. Without that condition, a target that had replaced the fork's node would block the intact leader forever.
- A fork of five voters can contain all three recorded ones. So it is also refused while a quorum of them lags behind its leader.

An earlier term needs more, because a paused leader reports one too. Its own voters must have a quorum in the cluster, and the recorded ones none.

**Cost.** None without a rollback: only a leader that lacks the entry is affected. A shard that is restored from the disks of former voters now stays unavailable until its lost voters are removed; `status` names it.

**What remains.** A fork that has the recorded entry looks like a successor. That needs a disk image from after the shard's last recorded election or change of members.
