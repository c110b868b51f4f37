# A recovery freed uncertain data if the feature version rose during it

Below feature version 6 the first entry of a recovery cannot list the survivor's uncertain writes, so the command cancels every location that they may have queued.
It chose between the two ways by the cluster's version, which it read after the groups were reformed. The loss of the last nodes of 0.2.0 is just what lets that version rise.

The test makes the order certain: the first run cannot print its report, the version rises, and a second run completes the recovery. It left the location of the uncertain delete in the queue.

| Option | Result |
| --- | --- |
| The command sets an upgrade hold | Not built. It needs the controller, which may be the lost group, and a killed command would leave the hold |
| Read the version before the groups are reformed | Not built. A second run cannot know it, so it would have to drop the backlog of every repeated recovery |
| Each shard records whether its first entry had the list | Chosen. The command cancels on each shard that lacks this evidence, in any run |

A second recovery before the first is reported keeps the record only if both had the list.
