# The loss of a failure domain under load

## Questions

At 65% of its capacity, 0.3.0 failed 645,098 requests while it rebuilt a lost domain. [The clients' choice of replicas](../bugs/clients-prefer-empty-learners.md), [the restarts of transfers](transfer-outlives-term.md)
and [congested links](congested-links.md) have been changed since. One host never showed the failures, with real nodes or in the simulator: they need nodes near their limit, queues in the network and many slow clients. So only separate machines can answer these:

1. What is the highest rate of `peak` without a failed request on 16 servers of 2 cores in four domains, with 200M entries and 25,000 clients?
2. At 65% of it, does the power loss of one domain fail no request and restart no transfer? Does the last rebuild end within 1.5 times the median? What does 0.3.0 do on the same hosts?
3. Why did 31 of a ledger's 32 writers each fail one write, despite a timeout of 60 s?
4. Does steal time make a node take its link for congested, and does that cost requests?

The smallest cluster known to show the failures has those 16 servers and 11 generators of 4 cores.
