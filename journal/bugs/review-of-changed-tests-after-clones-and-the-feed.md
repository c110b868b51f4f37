# Review of changed tests after clones and the change feed

A model that wrote none of these changes read the existing tests, checkers, scripts and benchmark code that changed between cebdf1f4 and 539abd0c, and the known issues that left the README.
It built nothing, and ran only tests of real processes. [An earlier review](review-of-changed-tests-after-routes-and-scans.md) covers the commits before. No fault test has a new seed or a higher limit.

## Weaker

| Test | Change | Was the former one wrong? | Suggested repair |
| --- | --- | --- | --- |
| Combination simulator, `ObjectStore` | After one orphaned copy, no signal names that object for the rest of the run, so no checker sees it freed while a file has it. The exemption asks only for another *marked* owner, so it also covers a live, unmarked one, as after a restore. `CheckPublishedFiles` makes up for it only after a clone that succeeded without a recovery | Yes: a staged copy may name freed data | Exempt the staged entry instead of its object, and fail if it ever has a path outside a staging directory |
| `garbage_delivery.cc` | For an object that was ever shared, it no longer checks that an empty batch means that none is due, or that a release with the queue off is not delivered. A recovery of any shard excuses its leak. The final check of leaks stays | Yes: it is due only after a sweep | Make it due after a successful sweep that started after its last release. Excuse a leak only if the recovered shard has owned the object |
| `dataset_versions.cc` | The check of seals skips a shard's whole step if an import that merges into its parent ends in it, even by an abort, and for unrelated sealed trees | Yes, as `RenamedDirectoryMergesIntoASealedTree` shows | Skip only the entries below that import |
| `recovery_report.cc` | It skips each entry that left any online shard during the recovery, even if it was back before the report | Yes: an entry can return after the report | Compare the time of its return with the report's |
| `file_removals.cc` | Any file below `.ridgeway-clone-` may vanish without a cause | Yes: a clone's removals are not in the call log | Require a clone of that destination as the cause |
| `tests/independent`, relayed reads | A fixed `hot_read_rate` chooses the relays, so no test of real nodes shows that the measured thresholds do. The flood, the faults, the limits and the required evidence are unchanged, and the setting is removed afterward | Yes, [its evidence depended on the machine](relay-check-without-evidence.md) | None for P2. Test the measured thresholds in a benchmark |
| `test_terminated_worker_keeps_its_flushed_bytes` | The expected failure is deleted, and its sibling now requires the former contents. The behavior is unchanged | The specification says that a killed writer leaves the former contents, and the manual says that `flush` stores nothing. This reverses [an earlier decision](fsspec-unclosed-writers.md) | None |
| `RefusesWhatOnlyAShardMaySet`, `PlacementTest` | A client may set the shared mark of a file, and the thresholds for a new shard are higher | They follow [clones](../design/clones.md) and [the growth of shards](../design/shard-growth.md). New cases bound both | None |

The exemptions of the first two rows and of `file_removals.cc` need a marked or staged file, so runs without clones are checked as before.

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `state_observer.cc` | A location with several owners is still reported unless all of them are marked, which is the product's rule. `CheckMarksAreKept` is new |
| `shared_objects.cc` | It skips only a shard without entries, garbage, candidates or partitions beyond its trash root. Such a shard has nothing to deliver, and a new regression test covers its first migration |
| `garbage.cc` | The operator can now purge a tree that the refusal names. The earlier review's objection stands |
| `test_replaced_attempt_starts_no_batch_once_data_is_freed` | Deleted rightly: it allowed fewer than 4,096 files without data, and its sibling now requires 0 of the same run |
| Other tests of `test_restore_concurrency.py` | The copied file is the first that the stopped restore lacks. The test of the delay is no longer an expected failure, and also requires the delivery |
| `ShardOnANodeOfTheForkRenamesIntoTheIntactHistory` | Stricter: [it could not fail](fork-receives-replicas.md), and its successor asserts the callee's mark. The successor injects the wrong leader, so no test has an intact leader on a fork's node |
| The tests of staged objects, of fsspec and the mount | Moved and stricter: a collector replaces the manual `unlink`, there are more points of death, and the store's final contents are compared |
| `test_import_mirror_safety.py`, `test_copied_cluster.py`, `ConflictPlacementTest` | Expected failures became ordinary tests. The cases that remain open have new ones |
| `BurstIsolationTest`, `UnhealthyHostTest` | The former cases keep their rates, durations and limits, as parameter 0 and as the defaults |
| Filters of simulated messages, `ArrivalRateTest`, `OutboxTest`, `test_scan_cuts.py`, the test of `--file-ttl` | They follow the frame's prefix, calls in datagrams, renamed functions and the cache. The bound of 1,180 bytes stays |
| `bench/`, `scripts/` | No limit, arrival or check of answers has changed. The generators prefault more memory, so a comparison of two builds needs one benchmark program |

## Known issues that left the README

| Known issue | Verdict |
| --- | --- |
| A paused restore; the delay of two restored copies; a client that reaches a fork; replicas on a fork's node; the scans of one credential | Fixed, each with a test |
| Imports of queued locations and of truncated inputs | Fixed in part, with tests. The rest is listed, with expected failures |
| A stop before the damage is found; a replaced segment; no periodic comparison; a single comparable peer | Fixed, each with a case of `ScrubTest`. Answers from damaged memory until the next comparison are in the fault model |
| A crash before the repair, or a repair that takes over 25 s at a stop | Not fixed, only moved to the fault model. A node that gives up at its own timeout does know of the damage, so **the README lists it again** |
| A killed fsspec writer loses its flushed bytes | Not changed, but specified, and stated in the manual |

## Failures by chance

Six processes repeated the new tests of the feed, clones, staging entries, the mount, restores and the benchmark's hosts on two cores of a host with a load average of over 100. Most ran 3 to 11 times, and none failed.

Reading found one race, which those runs did not hit. The mount unlinks a staged file before it closes it. bindfs then keeps it as `.fuse_hidden*` until the asynchronous release, and two tests listed the store at once. They now wait for the removal.

The tests that stop a running `restore` still race with it: they fail if the test's process gets no CPU time until 100,000 files are restored. Their `process.wait()` has no timeout, but the command has one for each call.
