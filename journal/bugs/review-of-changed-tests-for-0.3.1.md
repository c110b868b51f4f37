# Review of the changed tests for 0.3.1

A model that wrote none of these changes reviewed them, and replaced the checks that were weaker than their promise. It ran only what is marked *(run)*.
A *mutant* is the product with one statement changed, linked outside the repository.

## Checks that were weakened before 0.3.1

| Check | Verdict | Change, or argument |
| --- | --- | --- |
| The allowance checker, `quota_limits.cc` | **Stays** | The manual of 0.3.0 already says that a shard checks its allowance four times a second, and that a fast writer overshoots by the writes of those intervals. The former checker lacked that term, and so failed a correct run. The present one exempts only each shard's last interval. It dates an entry by its reply, which follows the admission by one commit, so it needs the 20 ms. A shard that never refuses still fails |
| `garbage_settings.cc` | **Replaced** | It excused older settings after some recoveries, because the report warns of them, but did not require the warning. So it would have missed [the bug that changed it](new-shard-hides-lost-garbage-settings.md). Now each such recovery must warn. A mutant without the warning fails the first seed with `garbage` and `lost_majority` *(run)* |
| Restarts of the delay, `garbage_delivery.cc` | **Replaced** | Any restart postponed the due time. Now it counts only under the suspension of `garbage resume`, or of a restore during which another restore's suspension or `shared-locations` has ended. That is the manual's rule, except that it does not ask which of two concurrent restores ended the suspension. Random seeds did not detect a mutant that restarts the delay after every restore within 70 s, so `CompletedRestoreDoesNotRestartTheDelay` is new, and does *(run)* |
| The upgrade tests' wait for leaderships | **Restored for 0.3.0, stays for 0.2.0** | db868286 requires `settled` again unless a node of 0.2.0 runs under load. Such a node both declines leaderships and computes `settled`, so [no present code can pass](upgrade-tests-on-busy-cores.md) the former wait |
| The independent check's sweeps | **Restored** | Only a sweep that began before the last fault ended is evidence. Without such a sweep and backup, the recorder injects further faults, where it used to wait on a healthy cluster. The scenario `short` passed once *(run)*. It needed no further fault, so those were tried only on its doctored history |
| `test_scan_integrity.py`: an export during a permanent removal | **Restored, stricter** | It required a failure. With cuts, it requires every line of the earlier tree, after the shard has erased it |
| `test_scan_integrity.py`: the JSON of a failed `find` | **Restored in two parts** | That `find` had failed because of renames, which now succeeds, so its JSON is parsed and counted. A `find` that loses its cluster has never closed its array. A new test requires that, since a partial list must not parse, and requires whole entries |
| The killed restore's file that is deleted with the queue off | **Replaced** | It passed without its fix if four commands took 3 s. Now it chooses a delay between the ages of the first delete and of the restart, and needs an empty batch that was read within that delay. A slow attempt is repeated, and is no pass. It fails with a mutant that never restarts the delay *(run)* |

The changed cluster tests passed 20 times at a load average above 100 *(run)*. The 180 fixed seeds of the combinations passed with the changed checkers at e9e3c272 *(run)*.
They required the warning 25 times, and a `data_freed` finding only once.

## Changes before 0.3.1 that had no review

Reading found no defect in the product.

| Change | What was checked |
| --- | --- |
| `quota_usage.cc`: a quota is not exact while a partition enters it | The exemption needs a committed intent and a partition below its destination. The manual promises exactness only for one partition, and the limit of 2 s still applies |
| `replacement_cluster.cc` | Each former check keeps its precondition. The final backup is mandatory, and a repeated restore is checked before the random commands. Those check owners only while every shard delivers |
| The fixture tests | Only additions, and `seal_id` is omitted where a restore issues a new one. The fixture of 0.3.0 had been written by later code, which db868286 corrected |
| The packaging tests | Stricter: the wheel's test no longer skips without the module `wheel`, and two tests are new |
| The recorder, in the files that the two earlier scenarios share | The same calls, timeouts and checks. A failed `status` is still retried until the same deadline. Of the new files, those of the datasets, snapshots, faults and scenarios were read; those of the feed, mounts, load and coverage marks were not |
| Lines removed from two fsspec tests (e280d151) | Unclosed writers are now stored on purpose, and the tests require the new contents. Three expected failures were deleted without a fix. The manual now calls them faults of fsspec's own caches and zip URLs. The one of `mv` also shows over `LocalFileSystem` *(run)* |
| Lines removed from `endpoints.cc` (10f0e5c8, c9a1c5d9) | No check. The same costs are charged, those of datagrams to the simulated I/O thread, and each lane of a queue has the former limit |
| Raft | A committed membership only sets the flag of a heartbeat. The new assertions of `RollbackDetector` hold: `AdoptEvidence` records the rollback before it supersedes a boot, and nothing clears that flag |
| The client | Retries of lookups change only their order and their replica, and those of writes only a delay. The merger extends the history hash exactly where it advances the sequence |
| Recovery | `MayLackGarbageSettings` only adds warnings and refusals. A group with a quorum is re-formed only if it has never had a leader, so it has no confirmed write. The phases that the new assertions compare only advance |
| Quotas | The assertions on polls hold, since a member with a pending poll is never erased, and usages are restored only into a new aggregator |

## Tests that changed with the fixes of 0.3.1

Every removed line of an existing test was read up to 412eadd2, except the adaptation of the mount's `file_system_test.cc` to handles.

| Change | Verdict |
| --- | --- |
| `freed_objects.cc` no longer required a `data_freed` finding | **Weakened without need; restored.** Unless a refusal or a warning says that the recovery may not know all freed files, the report must name each. That now includes runs with `--accept-freed-data` |
| `SurvivorWithAWriteAfterTheUpgradeNeedsNoFlag` | **Weakened; restored** as `FileThatWasFreedAfterTheUpgradeGoesToLostAndFound`. Its survivor no longer had the freed file |
| A suspension of any shard excuses an empty batch; the two changes of `garbage_test.cc` | Weaker by exactly the rule of the verification, which needs every shard |
| The exemptions for duplicates in `garbage_delay.cc`, `shared_objects.cc` and `garbage_checker.cc` | They apply only to the new workloads |
| `drain_garbage` and `DrainGarbage` | Stricter: they fail if a verification drops an entry |
| `admin check` with status 1, or with `--skip-locations` | As strict. The command reports damage in preference to locations, so `replicas.cc` excuses no damage |
| `test_latest_entry_of_a_location_stays_on_any_shard`, imports by writers, mirrors with `--expected-count`, the root's line of an export, the cuts' tests | As strict, or stricter |
| `test_upgrade_hold.py`, `test_upgrade_under_faults.py`, `feed_recovery_test.cc`, `garbage_queue_test.cc`, the combination's test of a cursor | As strict, or stricter |

**What remains.** The verification drops a wrongly released location before a collector sees it. The combination simulator and the independent check watch only deliveries, so they no longer detect such a release.
The directed tests and the fault simulator count the queued entries, and still do.

## Second reading of the changed tests

A model that wrote none of these changes read them. It built and ran nothing, so the authors' results with mutants and seeds are not confirmed here.
One change is weaker without a justification in the manual: the reduced load during long outages.

| Change | Verdict | Reason |
| --- | --- | --- |
| c8caad9c: `test_refused_commit_fails_only_the_descriptors_that_wrote` | As strict, with its companion | The idle descriptor is now write-only, and the assertions are the same. With a read-write one, the former test required the discard that lost SQLite's rows. `test_idle_updater_inherits_refused_changes` has that case, with exact contents on both hosts. The manual's rule changed in the same commit |
| c8caad9c: the mount's model | As strict | It still predicts one error and one content for each call, and keeps a draft under the manual's condition. It refuses commits only at `fsync`, so only directed tests cover a refused `close` |
| c4b6399e: the mount's model | As strict | A publication ends the sharing of the host's other versions with later opens. That changes a prediction only after another client's write, where the manual lets an open file keep its version. No outcome became optional |
| ffba1eca: `SuspensionsInShortSuccessionStopNoDelivery` | Stricter assertion, easier workload; justified | An expected failure now requires the delivery. But the loop has 1,000 rounds instead of 200, and omits a suspension on request, as the new command does. A cluster test covers the real command. **Gap:** overlapping commands and those of 0.3.0 still starve a collector. The manual says so, but that case lost its expected failure, and is not among the README's known issues |
| 74cad6c2: the simulated operator | As strict | No checker changed. The seal's refusal was correct, and the operator unseals only a tree with a copy that it must delete. The manual now has that step |
| 2d763347: `garbage_settings.cc` | Stricter | The same exemption now requires the report's warning |
| 2d763347: `garbage_delivery.cc` | Stricter | It excuses a subset of the former restarts of the delay. It still excuses a restore beside which another one merely completed. It may fail a correct `garbage resume` that gets `no_space` and so reuses the other command's reason |
| 2d763347: `test_scan_integrity.py` | Stricter | It only adds assertions and tests |
| 2d763347: the killed restore | Stricter | The delay counts from the later `garbage resume`, and an empty batch within it is required. Only an attempt that was too slow is repeated; a delivery in time fails at once |
| 2d763347: the sweep's evidence | Stricter | Violations are found as before, and a sweep after the last fault no longer counts. A sweep between two faults does, so it need not overlap one |
| d636651f: the CPU time of a long outage | **Weaker; not justified by a promise** | It changes the workload and the timing because a seed was slow. In about 2% of the seeds, each feature acts only once in about 5 s in the middle of the outage, and the extension ends if another fault ends the outage. The checkers, the drawn durations and the load at both ends stay. Lost are minutes of full load, such as seed 65's 43 suspensions and backlog of 187,000 locations. The cost is recorded. To be as strict, make the checkers cheaper, or keep a run at the full rate with its own timeout |
| c54ed7b1: a snapshot as a shortage | Weaker; justified | It excuses more early purges. The manual says that a snapshot above 85% of the limit waits for purges, and the seed's had 86%. The model's 80% and 2.5 s are those of its other phases |
| 1b4c6f08: a recovery's warning | Stricter in part, weaker in part; justified | The exemption for unguarded writers is gone. An object whose sharing was interrupted needs no warning, since the recovery's search can miss it. Owners are counted by id, as before. No test shows the cause, since the seed no longer reaches it |
| 084a3844: a duplicate of a freed object | Weaker; justified | It exempts only an unguarded writer's file whose object was freed before that write, which no queue can protect. The delivery that freed it is still checked, and so are restores, imports and recoveries |
| 9e53900d: the backlog during a recovery | Lighter workload; justified | The simulated nodes report a resident size of 0 then, so a shard outgrew a limit at which a real node refuses writes. The manual lets a node refuse such a replica. No checker changed, and the cap applies only with a limit and in those phases. At half the limit it is lower than needed, and may keep seeds from the purge that c54ed7b1 excuses |
| 8b8eaa76: `test_sum_omits_a_target_without_a_grant` | As exact, for a weaker promise | It requires 0 instead of an error, so `du` silently omits an unreadable target. The manual changed in the same commit, and the error was in no release. It is no fault test. A new test requires pyarrow to fail instead of omitting data |
| 8b8eaa76: `test_interrupted_open_stores_nothing` | As strict | The interrupt moved from the resolution of links into the writer's constructor, where an object could be stored |
| 726de18c: the line of an export's root | As strict, except for one case | The counts stay exact, both forms of the root are tested, and the recorder drops the root by its path. The mirror's test of an empty directory now gives it a mode. An empty one without attributes has no line, so its export no longer proves that it is complete. That is a documented refusal and no loss, but that test no longer covers it |
| 00d41b2e: the step-down of a leader of five voters | As strict as before the undone change | The sources are again those before 846748ac, and no earlier test lost an assertion. The test of the undone fix is an expected failure with a known issue. The one-way partition lasts 2.5 s instead of 0.8 s, which covers the defect that the shorter one missed; both durations would be better |

The commits of the combinations were read up to 9e53900d.

Since then, the reduced load is an option that only the fixed seeds use, the starved collector is a known issue, and the one-way partition has both durations.
