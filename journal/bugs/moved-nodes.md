# Nodes at new addresses never found each other

**Found by** the storage tester and the membership tester, both models. A majority ran with its disks, and had no leader after 60 s.

**Cause.** A node learned an address from the peer itself or from the map, and only the controller changes the map. Clients and `status` used the map alone.

**Fix.** A node without the controller already asks its seeds for the map. Each now also answers with the nodes that it hears from at another
address than the map's. Such a hint never replaces an address from which the peer itself has sent. While the controller is unreachable, clients get
these addresses too, and `status` prints the one that a node reports.

A tester of the fixes, a model, then emptied the disk of the only reachable seed, which answered nobody because it could not join. A joining node now also passes on the addresses of
the nodes that ask it. The seed itself, and clients, still need the address of one running member.

A first version also let the seed join through nodes whose configuration named it. A tester, a model, showed that an obsolete `seeds` list then captured a new node of another cluster with the same credentials, so that part was undone.

**Test.** `tests/cluster/operations/test_moved_nodes.py`.

**Cost.** One more message for each fetch of the map while a node has moved. Up to 128 moved nodes ask in each report interval, in place of 16.

**Open.** A client whose only seed is that empty node times out, although the node knows the members' addresses. The expected failure is
`test_client_finds_moved_nodes_through_a_seed_with_an_empty_disk`.

The seed could append those addresses to its answer to a new client's survey. That was not built, because it would lose writes. Suppose that cluster A has lost its
controller, its backup is restored into B with the same credentials, and the seed's name now points at a node of B. The surviving nodes of A keep asking that seed. If its disk is
then emptied, the seed and a new client see exactly what they see in this bug, and the client would write to A. Only a client that already knows its cluster's id could use
such addresses safely. So a new client needs a seed that is a member.
