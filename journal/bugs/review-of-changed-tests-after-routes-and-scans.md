# Review of changed tests after the work on routes and scans

A model that wrote none of these changes read the existing tests, checkers and benchmark code that changed between 3b34d5c4 and 0b6ce726. It built and ran nothing.
[An earlier review](review-of-mirror-seal-and-repair-fixes.md) covers the rest. Later commits may have fixed the weaker cases.

## Weaker

| Test | Change | Was the former one wrong? | Suggested repair |
| --- | --- | --- | --- |
| `test_fork_of_an_accepted_old_copy_is_reported_and_isolated` | It now drains the fork's node first, and then checks 20 clients instead of one. The former case, in which that node is a voter, is a strict expected failure with a known issue | No. It found a wrong answer: about one new client in three reads from the fork and can write to it, although its seeds are intact | Fix [the referrals and routes](fork-damages-intact-nodes.md#referrals-led-new-clients-to-the-fork) |
| `BackupFileTest.RefusesOtherFormats` | It writes version 4. That later became the manifest of a backup in parts, which another branch refuses with the same code. So it passes without the check of unknown versions | No. The loss is accidental | Repaired in 2ca15039 |
| `HotShardsTest` | `WrongPredictionIsNotRepeatedUntilOneIsConfirmed` is deleted, and the case without a prediction has 33% cold reads instead of 9%. A steady mix of 16 hot reads to 1 cold again relays every cold read, which [an earlier rule](../design/hot-reads.md) was replaced for | No. The new rule trades that for a moving subtree, and its journal entry states the cost | Measure that mix, and bound its cold reads' latency |
| Combination simulator, `garbage.cc` | If the observer sees no shared object, the operator deletes the file that the refusal names. A false report of a shared location now passes | Yes, for copies that share only padding. But the replacement does not check that this is the case | Delete only if both named files have a common location |
| `RouteScopeTest` | The bounds on queries rise from 7 to 10 and from 200 to 266. Three of 200,000 paths may go to another shard, instead of none | No. Aligned scopes and keys of 36 bits are [a trade-off](../design/cold-clients.md), and a collision costs a redirect. New tests bound the bytes | Accept only paths whose keys do collide, and test a client's lookups and writes of such a pair |
| Benchmark, `server.cores` and `cpu_us_per_operation` | They omit the spinning threads. `spin_cores` is beside them, but no figure for each operation includes it | No | Report and quote both figures |
| `SeedTest`, marks `fork.callee_of_other_history` and `fork.caller_of_other_history` | With their former prefix `shard.`, they were required. Afterward no test asserted either. The marks of 3b34d5c4 are unaffected | Yes: the fault seeds do not create forks | 2ca15039 asserts the caller's mark in `ForkedShardCallTest`. Assert the callee's too |
| `test_catch_up_deletes_nothing_after_a_failed_import` | Its failing step uses `--update`, which has no step that deletes any more. `test_mirror_removes_nothing_after_an_error` checks the property, but not through the manual's script | No | Make the manual's script fail with `--mirror` |
| `test_catch_up_gives_each_location_one_owner` | It no longer checks that a file created in the cluster survives. The documented catch-up now removes it, without the trash | No. The manual states the new behavior | None, if that behavior is intended |
| `BatchPacerTest` | The test of a synchronous client that slows down is replaced. Up to 32 senders are now never batched, which is stricter. Nothing protects or tests over 60 synchronous clients | No. [The design](../design/batching-by-senders.md) has no backoff | Measure 64 to 256 synchronous clients |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `blip --variant restart` | Acceptable. The old clients' calls in flight now finish instead of timing out; a process that has exited has no timeouts. The new clients, their empty caches, handshakes and deadlines are unchanged. The nodes no longer see abandoned calls, and timeout counts are not comparable with earlier runs |
| The rest of `bench/` | The limits, arrivals and checks of answers are unchanged, and the model draws the same random numbers. The prefaulted heap and the spinning of pinned generators reduce the generators' own stalls, so a comparison of two builds needs one benchmark program |
| `UnreachableLeaderTest` | Only renamed: it never asserted a handover. The bound of 500 ms stays. `UnreachableHostsTest` is new, and allows 1 s |
| `test_recovery_fault_model.py` | Stricter: the removed wait hid a bug. `test_recovery_report.py` still has that wait |
| `IntactNodesReturnToTheirOwnController` | Dropped rightly: it passed without its fix. Only `test_copied_cluster.py` on a busy host exercises that fix. The fork's rename test is stricter |
| `test_scan_integrity.py` | Stricter: exact output instead of a reported failure. It no longer parses the JSON of a failed `find`, or removes a tree during an export |
| Combination simulator, `copies.cc` | Stricter: restores may overlap |
| `backups.cc`, `files.cc`, `world.cc`, `lost_majority.cc` | As strict. Half of the backups are in parts, updates skip links, cleanup removes directories, and the operator knows the nodes that joined later |
| `QuotaCeilingTest` | As strict on growth. Two tests block only the polls during their rename, because such a rename now needs the quota's shard; `QuotaAdmissionTest` checks that refusal. Three expected failures became ordinary tests |
| `SlowSyncTest`, `ScrubTest` | Stricter: two expected failures became ordinary tests, and one election has 15 s and one term instead of 60 s |
| `test_killed_mirror_frees_no_location_of_its_input` | As strict. Its object ids no longer overlap those of other tests. It still passes if the mirror ends before the kill |
| `RequestExtensionsTest` | As strict. Its request now has the version and the location that a relocation needs. No case omits them |
| `test_restore_concurrency.py`, `test_fsspec_process_exit.py` | Stricter: the earlier review's two weaker tests are strict expected failures again, with known issues |
| `test_mount.py` | Longer timeouts. The bound on parallel lookups is still half of their serial time |
| `FloodDetectorTest` | A sole credential now counts as a flood after 500 ms, by design. Both sides of that threshold are tested |
| `test_recovery_under_hold.py`, `test_memory_limit.py`, `test_disk_damage.py` | Stricter: more cases, and the same assertions |
| `test_shared_locations.py`, `test_packaging.py`, `record_reader_test.cc`, `feature_version_test.cc`, `envelope_test.cc`, `job_scheduler_test.cc` | As strict. They follow new names, fields and signatures |

Tests that were only added, and changes that only add cases, were not reviewed.
