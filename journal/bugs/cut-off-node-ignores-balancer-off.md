# A node without the controller split directories after `admin balancer off`

**Found by** a developer, a model, as the remainder of [another fix](balancer-forgets-cooldowns.md).

**Cause.** A node learned the setting only from the replies to its reports, and keeps its last hints without them, so that hot splits work while the
controller is down. The setting is also in the cluster map, which such a node fetches from its peers, but it read that only before its first reply.

**Fix.** While its reports fail, a node follows the setting of any map that is newer than its hints.

**A failed attempt.** After `off` and `on`, the node first took the default hints. They name only shards whose nodes the map has as up, and there were
none while no report arrived. It now resumes with the controller's last hints.

**Rejected.** A lease on the hints would end hot splits during each outage of the controller. A command that waits for every node would fail while one is down.

**Limit.** The command does not wait for a node that is marked down, so that node can split until the map arrives. Nodes that reach no node with the new map
cannot tell this from an outage of the controller.

**Test.** `UnreachableControllerTest`. **Cost.** None.
