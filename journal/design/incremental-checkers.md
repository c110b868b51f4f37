# Incremental checkers in the combination simulator

**Problem.** After each commit, the observer built a new map of all entries of the shard, and a dozen checkers compared it with the old one. An outage of minutes lets the entries grow, so one seed could take over
10 minutes of CPU time. CI's seeds therefore reduced their load in such an outage, which weakens a fault test.

**Decision.** The observer still walks the tree, but allocates only for the entries that differ, and gives their ids to the checkers. A step of an offline shard names all entries. The reduced load is gone.

| Seeds, on a host with a load average above 40 | CPU time |
| --- | --- |
| CI's 180, at the full load | 858 s in all, and 31 s for the slowest |
| 12 with a forced long outage | 2 to 57 s |
| 8 with that and twelve heavy features | 6 to 102 s |

The profile of a slow seed is now flat: a quarter is the allocator, and no checker has 3%. The old checkers were not run on the same seeds, since each change of the product changes what a seed does.
A diff of the tree's shared pages would avoid the walk too, but successive steps come from different replicas.

**Wrong releases.** The verification drops the entry of an object that a file has, which hid such a release from every checker. `check_wrong_releases` follows each entry until it is verified, and fails if a file has its object,
unless that was ever given to another file or a recovery has run. With an update that also queued its kept locations, 1 of 4 seeds failed, and none without this checker.
