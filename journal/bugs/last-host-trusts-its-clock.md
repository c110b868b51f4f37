# The last host of a cluster trusted a clock that had been outvoted

**Found by** a tester of the recovery fixes, a model.

**Symptoms.** One of three nodes had its clock two days ahead, and the other two lost their disks. After `recover-shard`, a tree that was removed seconds earlier was purged, and a location with a
delay of one day was delivered. Draining and removing the other hosts did the same.

The opposite happened on one machine with a container that did not start after a reboot. Its old boot id looked like a second machine, so nothing expired until it was removed. That was a
regression of [the fix for renamed hosts](one-host-counted-as-two-clocks.md).

**Cause.** A cluster of one host either trusted its wall clock or had no measure of time at all.

**Fix.** If the map shows that the cluster has had other hosts, the last one uses no wall clock for expiry. A delay counts as passed when the issue time says so, and has not been stepped for that long.
Removals get a date in the distant future, which the shard lowers when another host has joined. A removed node's record keeps its boot id.

**Rejected.**

| Idea | Problem |
| --- | --- |
| Keep the confirmed time | It does not survive a restart |
| Store it in the map | Each outage makes it lag for ever, and a clock that is behind still dates removals too early |
| Let nothing expire | A cluster may stay on one host |

**Tests.** `LastHostTest` and `OneMachineClockTest`.

**Cost.** On such a cluster, a restart of a leader restarts its delays. With daily restarts, only a shortage of memory purges the trash. A cluster that never had a second host still trusts its clock.
