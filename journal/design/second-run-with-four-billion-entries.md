# The second run with four billion entries

## Questions

In [the first run](four-billion-entries.md), single servers saturated and did not recover, and the loss of a domain left shards without a leader. The client's flow control, the measurement of links and the rebuild have changed since,
and [16 servers now lose a domain without a failed request](loss-of-a-domain-under-load.md). Bursts, a host's peers and the number of simultaneous transfers grow with the cluster, and 4 billion entries take 768 GB. So only the full size can answer these:

1. Does `peak` with 25,000 cold clients fail no request at 3.2M/s, or at the highest rate at which the hosts carry the bare echo? Does a saturated server recover?
2. Does the loss of a domain fail no request, leave every shard a leader, and restart no transfer? When do the rebuilds end?
3. Where does the time go?

The cluster is that of the first run, for comparison: 152 servers and 104 generators of 5 cores. The plan is 12 minutes for the servers' start and the load, near whose end the generators start, then 2 for the echo, 4 for a run and 7 for the fault: about 500 core-hours.
