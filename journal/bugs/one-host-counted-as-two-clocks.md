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

## Names do not identify a machine

The first fix missed a host that changes its name and its domain together. That is the usual case, since the domain defaults to the name.
Containers of one machine had a vote each too, and so had each node of hosts that share one name.

`ClockAttribution` now also groups the nodes by machine. If one machine has two clock names, each machine is one clock.

| Identifier | Verdict |
| --- | --- |
| `/etc/machine-id` | Cloned images share it, and containers of one machine need not |
| The boot id | Chosen: a kernel has one wall clock. Each `ClockAnswer` has it, because a record is stale without the controller |
| The IP address | Used if the members have no two boot ids, as in test clusters. It is second, because a machine may have several |
| Merging the domains that share a machine | Not built: containers of two domains on each machine would leave one clock, and nothing would expire |

A boot id changes at a reboot. So a new one discards the readings that have the previous one, and a record with the local IP address counts as
having the local boot id. Otherwise a one-machine cluster with a node that is down would wait for a second machine.

Virtual machines that take their time from one hypervisor still count separately, unless they share a `failure_domain`.

Tests: `BootIdClockTest`, `MisleadingHostNameTest`, `RandomExpiryTest` and `test_host_clocks.py`. Cost: 38 bytes in each answer, and two more
passes over the node records.
