# Revocations that no reachable node knows

**Found by** the membership tester and the tester of the manual's caveats, both models. Three cases stay open for one reason: the party that should
refuse has received exactly the bytes that it receives in a run in which it must accept.

| Case | The run that looks the same | What a refusal would break |
| --- | --- | --- |
| Lost nodes that still run acknowledge writes of a client that reaches only them | The third node has crashed, and nobody has run `recover-shard` | A majority would stop whenever one node is down. A lease does not help: they are the majority that would renew it |
| `recover-shard 0` undoes a revocation that was made while every survivor was down | Nothing was revoked in that time | Each recovery would end all credentials, including those that run it. `revoke` could instead fail while any node is down, but the credentials would be no more revoked on that node |
| A new client trusts a revoked node that is its first contact | The node is not revoked, and the client's other seeds are down | One reachable seed would no longer be enough |

In the third case, a second handshake would help a client that can reach another node. It was not built, since it doubles the cost of a mass start,
and a node that lies can name only itself as a member. A revoked node that runs the unchanged program issues no ticket once it has been cut off for 30 s.

`revoke` names the nodes that have not confirmed, and `recover-shard 0` tells the operator to repeat the revocations.

**Tests.** The expected failures in `test_known_issues_lost_nodes.py`, `test_known_issues_recovery.py` and `test_known_issues_revoked_node.py`.
