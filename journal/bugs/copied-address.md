# A node with a copied address had a running node removed

**Found by** the membership tester, a model.

**Cause.** The first report of a new node retired every member at its address, running or not.

**Fix.** The controller admits the new node only once the earlier one is down. That alone is not enough: peers send to an address over the newest
connection that claims it, so the new node would take the running node's messages. So before it listens, a node tries a handshake with its
`advertise_address`, and exits if that succeeds.

**Tests.** `NodeTrackerTest.NewNodeReplacesThePredecessorAtItsAddressOnlyOnceThatIsDown`, and `tests/cluster/operations/test_node_membership.py`.

**Cost.** A node with an emptied disk joins up to 4.5 report intervals later. A start takes 1 s longer if the advertised address drops packets.
