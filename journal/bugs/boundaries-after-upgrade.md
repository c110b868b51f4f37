# Rename boundaries of release 0.1.0

In 0.1.0, only the balancer merged a boundary that a rename had made, and `admin migrate` did not clear its flag. Later builds merge such
boundaries without the balancer. So an upgrade moved a manually placed directory of 100,000 files back, with the balancer off.

| Option | Problem |
| --- | --- |
| An upgrade step: repeat `admin migrate` | Tried first. The merge starts 100 ms after the election, before an operator can act |
| Clear the flag when the log replays an old migration | A replica whose snapshot is past that entry would diverge |
| Merge nothing while the balancer is off | Renames would exhaust the partitions again |
| **One logged command for each shard, which makes all earlier boundaries permanent** | Boundaries that nobody placed wait for the balancer, as they did in 0.1.0 |
