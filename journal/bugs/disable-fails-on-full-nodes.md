# `garbage disable` failed on full nodes under writes

A regression of [its search](disable-search-gaps.md), found by a model as tester.

**Cause.** A full node has room for few old pages, so every replica dropped the search's cut within the first writes.

**Fix.** Writes already wait while the old pages are above their limit. So a leader now keeps a cut that was pinned under the suspension `disable` for 5 s after its first excess. Followers drop theirs as before, and the search goes on at the leader.

**Cost.** On a node of 128 MiB with 400,000 files and a backlog of 3 million locations, the command took 18 and 22 s. The slowest batch of 20,000 updates took 3.2 s, and none failed. A backup that starts during that suspension gets the same 5 s.

**Still open.** A search that needs over 5 s more fails as before, and so does one at nodes of 0.3.0. Without a limit, writes would time out for the whole search of a large cluster.

**Tests.** `test_disable_succeeds_on_a_full_node_under_writes` and `OnlyALeaderKeepsTheCutOfADisableAboveTheLimitAndNotForLong`.
`DisableFindsTheEntriesOfConcurrentDeletes` fails without the second search, which `InterruptedDisableLeavesNoDeliverableEntryOfAFile` does not notice.
