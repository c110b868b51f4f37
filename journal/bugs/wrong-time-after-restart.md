# Restarted nodes reported a wrong time

Found by the caveats tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After the clocks were set back by 30 minutes, each full restart ended new clients' writes with `outcome_unknown` | Nodes reported the issue time before their replay had raised it, and the stored one could be an hour old | A node reports none until it or a peer has replayed. The controller stores it every 2 minutes, which is less than the watermark's lag |
| A host that restarted cut off did the same to writes on healthy shards | Its nodes counted each other's readings as synchronization | Only another host, or leading a group that needs none, starts the 30 s of synchronization. A sibling passes on what remains of its own |
| With two domains left after a full restart, `status` blamed the right clock | A tie was reported like a decision | `status` reports the tie, and names all its nodes |

Requiring a second domain outright would stop a shard whose majority is on one host, hence the exception for leaders.

## What stays open

In that tie, `mtime_ns` follows the earlier clock, which may be the wrong one. The two cases, one clock behind or the other ahead, give the nodes
identical readings and logs, so no rule can be right in both. Refusing writes would let one clock stop the cluster.

## Test

`tests/simulation/scenarios/host_clock_test.cc`, and `test_known_issues_clocks.py` for the tie.

## Cost

One map delta every 2 minutes. After a full restart, new clients wait until one node has loaded all its replicas.
