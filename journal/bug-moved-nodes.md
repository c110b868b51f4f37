# Nodes at new addresses never found each other

**Found by** the storage tester and the membership tester, both models. A majority ran with its disks, and had no leader after 60 s.

**Cause.** A node learned an address from the peer itself or from the map, and only the controller changes the map. Clients and `status` used the map alone.

**Fix.** A node without the controller already asks its seeds for the map. Each now also answers with the nodes that it hears from at another
address than the map's. Such a hint never replaces an address from which the peer itself has sent. While the controller is unreachable, clients get
these addresses too, and `status` prints the one that a node reports.

A tester of the fixes, a model, then emptied the disk of the only reachable seed, which answered nobody because it could not join. A joining node now also passes on the addresses of
the nodes that ask it. That alone failed the test: the majority resumed, but the seed, which the client needed, still knew no member. After 3 s it now also asks those nodes to admit it. It does so only if their
configuration names it as a seed and they belong to one cluster, so that a reused address in some old map does not capture it.

**Test.** `tests/cluster/test_moved_nodes.py`.

**Cost.** One more message for each fetch of the map while a node has moved. Up to 128 moved nodes ask in each report interval, in place of 16.
