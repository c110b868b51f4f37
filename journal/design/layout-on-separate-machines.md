# The request path on separate machines

## Questions

One host cannot answer these, because its network has no queue, its nodes share one disk and one clock, and a kill closes sockets.

1. Does the request path with two threads hold where queues stand in the network, which a node does not see?
2. Which layout gives the most operations for each core: cores a host, nodes a host, threads, spinning, generator processes?
3. Does a checkpoint that grows with the cluster still split in time?
4. Does a power loss of a quarter of the hosts, one failure domain, fail no request? How long does the rebuild take?
5. Do cold clients or the load cause elections or write pauses? 0.2.0 had 1,626 elections in a load, and a pause of 1,058 ms.

The plan: some tens of cores for 1, 2, 4 and 5. A packet's cost grows with a host's peers, and a burst with the total rate, so 2 and 3 may need one larger cluster afterwards.
