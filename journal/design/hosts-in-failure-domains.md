# Hosts within a failure domain

**The problem.** With five replicas in four racks, one rack has two. Placement knew only racks, so 8 of 16 shards had both on one host, and two hosts stopped shards: 24,388 and 6,653 failed requests in two runs.

| Option | Verdict |
| --- | --- |
| A configured path, such as `rack-1/host-3` | Existing clusters would not converge until someone edited every node, and a slash is legal in today's names |
| The host name | Containers of one machine have different ones |
| The kernel's boot id, or the IP address if all nodes have the same one | Chosen. The map already has both, also from 0.2.0, and the clocks are attributed in nearly the same way |

Conflicts are now a pair that is compared in order: the voters in the domain, and those on the host. Every rule that used the count uses the pair. So a rebuild does not put two replicas on a host while another host may return, and the
rule that separates domains makes existing clusters converge. Hosts count only within a domain, so a local cluster places replicas as before.

**Result.** On 16 nodes of 8 hosts in 4 racks, no pair of hosts has a group's majority, and the loss of two for 30 s failed no request.

**Not built.** Placing groups on a few fixed sets of hosts. By calculation it makes the loss of a majority 4.5 to 12.5 times rarer and larger by the same factor, and a rebuild slower. The join order still decides.
