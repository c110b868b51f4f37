# Leaders resent 4 MiB at each heartbeat to a stalled follower

**Found by** the storage tester, a model: an idle cluster sent 80 to 127 MB/s, and each leader used a quarter of a core.

**Cause.** The follower dropped appends silently, and then rejected the heartbeat, which emptied the leader's window.

**Fix.** While it drops appends, its replies say so, and the leader sends only heartbeats.

**Test.** `HostLimitTest.LeaderSendsNoEntriesThatAStalledFollowerDrops`: 113 KB in a second before, under 4 KB now.

**Cost.** The catch-up starts up to one heartbeat after the stall.
