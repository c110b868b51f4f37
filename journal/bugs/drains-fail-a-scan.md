# Drains failed a running export

**Found by** a model as tester of the core.

**How it showed.** The three hosts of a shard were drained one after another. An `export` with a slow reader failed after 3,514 of 120,000 files. The move of a single replica also stalled a scan for its whole timeout.

**Cause.** Only `status --wait` knew of a scan's last replica. A node without the replica answered `unavailable`, which the command retried, so it did not begin to spool.

**Fix.** A node that the map does not list for the shard answers `not_found`. Placement defers the drain of a scan's last replica (`src/controller/scan_replica_guard.h`): for 20 s if no scan reads, and for 10 minutes at most.
It defers nothing while a replica of any shard is down or stalled.

**Failed attempts.** The first version used only the reports. Three drains of a small shard take 2 s, which is before a report shows the scan as running. So a move also waits until a remaining replica has been a voter for 3 s.
The second version forgot those times when a drain moved the controller's leadership, so a new leader waits 3 s too.
The third deferred every move. `status` was then `settled` between two moves, while one host still had a shard's majority, and 13 tests of forks failed when they stopped that host. A draining node keeps `status` unsettled, so only drains wait now.
The fourth yielded only to repairs of the same shard. A model as tester showed that four deferred moves take all slots of their destination in each plan, so six other shards were not rebuilt after 60 s.

**Cost.** A move off a draining node can start 3 s later.

**Not covered.** Moves other than drains, the cuts of `backup` and `admin check`, and shards with one replica.

**Test.** `test_export_with_a_stalled_reader_survives_the_drain_of_all_replicas`, `ScanReplicaGuardTest`.

**A later review,** by a model, found that a destination stayed marked as stalled for 10 minutes after it had caught up, during which no drain was deferred. The mark now ends when it is a voter (`DestinationThatHasCaughtUpNeedsNoRepair`).
