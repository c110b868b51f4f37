# One host counted as two clocks

Found by a tester of the clock fixes, a model.

## How it showed

Two hosts ran, and one clock was two days ahead. A node of that host restarted with a new `failure_domain`, or was removed from a cluster with
one domain. Garbage with a delay of one day was delivered at once, and `mtime_ns` was two days ahead. In the simulator the trash was purged too.

## Cause

A reading was attributed to the failure domain or host name in the node's record. A host in two domains had two names, and won the median
two to one. So did a host with a removed node, whose record has no host name. The record of a joining node has neither name.

## Fix

- If one of several hosts has members in two domains, each host is one clock.
- A reading counts only if both nodes are members.
- Each estimate derives the scope from the current map, and a node has no bounds while its scope is outdated.

## Test

`WrongHostClockTest` and `DomainPerHostClockTest` in `tests/simulation/scenarios/host_clock_test.cc`. The test of joining nodes also passes
without the fix, because its seed does not reach the race.

## Cost

Each estimate and each computation of the bounds iterates over the node records. This was not measured.

## Still open

A host that changes its host name and its domain while some of its nodes keep running counts twice until they restart
(`KnownIssueRenamedHostCountsAsTwoClocks`). A fix needs an identifier of the machine, such as the boot id, in `ClockAnswer`.
