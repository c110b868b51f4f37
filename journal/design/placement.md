# Placement

`PlanPlacement` is a pure function from the map and the reports to new target memberships. The controller only records
targets; each group's leader steps toward its target, so a move needs no state on the controller and survives its failover.

## Leaders

With as many shards as nodes, an even spread of leaders is a perfect matching. Moving a leadership whenever two replicas of
one shard differ by two gets stuck on chains (2, 1, 0). So each shard has a *preferred* leader in the map, set when the shard
is created and inherited by a replacement. Restoring the spread after a restart is then a lookup. The balancer has a separate
override, so the two never undo each other.

The controller triggers the transfer, and not the current leader, because only the controller knows that the target is
reporting. A transfer to a dead node stalls writes. Repeated transfers back off, from 250 ms to 60 s.

## Replicas

Greedy: fewest domain conflicts, then fewest replicas.

| Placement of a new cluster's followers | Result |
| --- | --- |
| Shard by shard, lowest id first | 16 nodes: one node with 4 replicas and one with 2, so an idle cluster moved a replica after 3 s. With 48 nodes in 4 domains no single move could fix it. Shards 1, 2 and 9 shared two nodes with the controller |
| The same, with a tie-break on each domain's mean load | I guessed that the last free slots gathered in one domain. No change; removed |
| Round by round, ties broken from a fixed offset after the leader (chosen) | Exactly 3 replicas on each node for 9 to 31 nodes, and no shard shares two nodes with the controller's first three |

Hysteresis: a balancing move needs a difference of two, waits until no node has changed state for 3 s, and at most an eighth
of the nodes receive one at a time. A group without a leader is left alone, since its members may all return.

## Failure domains that are down

"Fewest domain conflicts" ranked only the nodes that were up. With three hosts of two nodes, an outage of 20 s therefore rebuilt
every group as (a, a, b) or (a, b, b). The loss of one more host's disks then destroyed shards, although the first host came back intact.

| Option | Result |
| --- | --- |
| Never share a domain | Not built: a cluster on one or two hosts would have one or two replicas |
| At most ceil(replicas / domains) in each | Not built: five voters in four domains could still go from (2, 1, 1, 1) to (2, 2, 1), and the limit cannot be met if a domain has one node |
| A longer `replace_after_seconds` | Not built: only delays the fault, and slows every safe rebuild |
| Accept no more conflicts than the best node that is not removed would have (chosen) | One bound for rebuilds, drains, rebalancing and new shards. It needs no new state, and `admin remove` already means "will not return" |

The same search found four siblings. A node that was too full counted as absent. New shards were created without the missing domain. The controller's
growth to five voters made (3, 1, 1) of (1, 1, 1) when two domains had one node each. The balancer moved entries to a shard whose removed voter had
been dropped without a replacement. Unit tests showed the first three before the change; the last was found by reading.

The strict bound would let five controller voters in five domains block the drain of any one host, although the shards need only three domains.
So a drain may give the controller two voters in a domain. The cost of the rule is that a group runs on two copies for as long as a host is down. A third
copy on one of the remaining hosts would have covered the loss of a single disk.

A move inside a domain still passes through four voters, two of them in that domain, until the removal commits. Joint consensus would avoid that.
A check on real processes showed (a, b, b, c) during a blocked drain, so a group that waits for a domain no longer moves for the sake of balance.

## Memory limit

The resident size alone is a bad signal: the allocator keeps freed pages, so a node would refuse creates for ever after one
peak. `SpaceGuard` records the size of the shards' state when the resident size reaches 85% of the limit, and lets the state
grow back to that size. The first version also refused unconditionally above 95%. With a 60 MiB limit, an import took the leader to 65 MiB (10 MiB of it state) within one 125 ms sample, and it would have stayed there after any deletes. Growth above 95% now only lowers the permitted state.

Followers store as much as leaders, so the flag is in the cluster map and stops creates on every shard
with a replica on that node. With the controller down, only the leader's own limit is enforced.
