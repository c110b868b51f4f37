# Independent review of changed tests

The reviewer is a model that wrote none of these changes. It read nine earlier commits, every changed or removed line in `tests/`
from aa20940 to 069f388 (`bench/` and `scripts/` have none), and all 14 expected failures. "HEAD" is 069f388. It compiled nothing and
ran no C++ test. Results marked *(run)* were reproduced; the others come from reading.

## Earlier changes

| Commit | What changed | Verdict | State at HEAD |
| --- | --- | --- | --- |
| 7d984dd | A hot dataset's load imbalance: 1.25 to 1.7. Four times the load on a saturated host | Hid a worse balance. No promise sets that figure | 1.25 is an expected failure, on 200 nodes. The higher load stays |
| 815cf54 | Imbalance 1.25 to 1.4, and other workloads for a new planner | No promise is affected. Returns are now checked for 5 minutes | Not restored; docs/balancer.md states the figure |
| d99d92f | Imbalance 1.25 to 1.3 | No promise is affected | Not restored |
| 61f63e1 | A cold writer's latency: 200 to 250 ms | Weaker, but it is on the overloaded shard, so P5 does not apply | Not restored |
| 2cd0c40 | That test runs twice as long, and omits the ramp-up from the throughput. A small writer leaves a bulk writer's directory | No promise is affected | Not restored |
| 19a3dfa | `isolation` overloads from other processes. A backlog gets 3.8 s instead of 2 | Right for the nodes, but no client uses both shards. The slower drain is intended | Method documented. Two unit tests cover such a client |
| 1ed32bf | A timed-out attempt's refusal counts for P4 | Right: it counts only when it arrives | Unchanged. The miss with 3,000 clients is an expected failure |
| bed1931 | P3 ignores the creation tokens of generated trash directories | Right: all paths, files and clients' directories are still checked | Unchanged |
| 09bb953 | Deleted the test of a hedge beside an overloaded shard | **Hid a fault against P5** | Fixed and restored. 13 ms keeps the margin of 3 ms over the hedge's delay |

## Changes since aa20940

| Commit | What changed | Verdict | State at HEAD |
| --- | --- | --- | --- |
| 90c63ef | The at-most-once check accepts a version that a recovery raised | Needed, but too wide: a rise of 2^30 + 1 passes *(run)*. No update spans a recovery in its workload | Must require a multiple of 2^14 |
| 90c63ef | The isolation experiment pins cores | Pinning is right. But the control shares the observed leader's core, so a leader that the fault keeps busy can give "host stalled" and status 0 | The control must not depend on that leader |
| 966ec78 | The next disk is damaged only after a full catch-up | Right for progress, too wide for safety: it excludes the overlap in which these runs found the bug of 724d725 | Safety must still be checked with the overlap |
| 7c6b6aa | A new coverage mark is no longer required | The branch only delays a write, but no test asserts that it runs | Needs a directed test |
| 5839997 | A migration's memory test expects throttling instead of an abort | Follows the fix, but no test asserts the abort, or this migration's result | Needs both |
| b96384c | A backlog test's measured clients stay busy | Accepted: same limit and backlog, and route confirmation is not its subject | Idle clients are not measured there |
| 7cb299a | File ids are compared after quiescence. A survivor restarts before a recovery | As strict: the same assertions | Accepted |
| 2b29024 | The handshake test alternates the nodes' order, over ten bursts | Same limit; a referral's order is random | Accepted |
| 63eea19 | A second recovery may add 1% to a tree, instead of no byte to a record | Follows the format, and also checks the versions | Accepted |
| e9763f5 | A former expected failure waits 60 s instead of 5 | No promise sets that time | Accepted |
| b8b151f | The unit test of the limit on pinned pages is gone | `PinnedPagesTest` covers both cases | Accepted |

The other changes follow interfaces, add checks or faults, or turn expected failures into ordinary tests.

## Expected failures

| Test | Can a failed set-up or another error count as the expected failure? |
| --- | --- |
| test_known_issues_lost_nodes.py | Yes: an assertion in `create_cluster` or `stop_nodes` |
| test_known_issues_revocation.py | Yes: pytest accepts a fixture's assertion *(run)*. So does any exit status but 1 |
| test_known_issues_export.py, test_known_issues_clocks.py | Yes: a crash of `import`; a clock shift that has no effect |
| `KnownIssueFirstCreateOfAClientWithRoutesTimesOut`, `RefusedWriteIsNotAppliedWithoutTheController`, `QuotaLimitsTheQueuedLocations` | Yes: any other result code |
| `BackupSurvivesPurgesOfAFullTrash` | Yes: a cut that ends for another reason |
| The other six | No |

## The refusal of overlapping fsspec transactions

The refusal is a right fix: the write has no unique transaction, the caller gets `EBUSY` with a remedy, and nothing is confirmed.
But the tester's script stops there, so the reviewer ran its three cases separately *(run)*. The pool's write is refused, the task's
file is stored, and the superseded `end_transaction` raises.

**One variant still loses a file** *(run: 3 of 3, and 0 of 3 with separate file systems)*. If `asyncio.run` is inside `with fs.transaction`,
the tasks' blocks share one stack. A task that fails then discards the file of another whose block ended normally, and the outer
block commits without an error.

## Changes from 069f388 to 4d464f8

A second reviewer, a model that wrote none of these changes, read every changed or removed line in `tests/`.

| Change | Verdict |
| --- | --- |
| `test_majority_resumes_through_a_seed_with_an_empty_disk` gives its client a member as the seed | Right for the nodes, and documented. But it **dropped a case that fails again** *(run)*, against "one reachable seed is enough". That case is now an expected failure in test_known_issues_empty_seed.py |
| `ControlRequestDoesNotWaitForAPausedSeed` sends `drain --cancel` instead of `balancer off` | Accepted: the same limit, and still a change of the controller. `balancer off` needs the paused node's confirmation, so it does wait |
| `MigrationEndsWithSlowDisks` allows 120 syncs instead of 60 s | Stricter at 300 ms (36 s), and **looser at 1.2 s** (144 s), where a whole repeated attempt could now pass. Undone: the limit is 60 s again. The command takes 54 to 56 s with eight seeds |
| `EntryOfAnEarlierTermIsNotCommittedByCountingReplicas` drops only appends | As strict: votes now have a payload too |
| `UnwitnessedRollbackTest` expects `has_resumed_from_old_disk` only while that node runs | As strict: only the new cases stop it |
| The migration's memory test has a fixture in which only the source's leader is full | Stricter: it asserts the result, and a second test asserts the abort |
| `LeaderThatWasCutOffDiscardsItsUnacknowledgedWrites` is gone with its fix, which lost acknowledged writes | Accepted. That case is open again, and has the cause that `RefusedWriteIsNotAppliedWithoutTheController` shows |

The other changes add cases, tighten checks or share set-up code.

Of the first review's demands, these are met: the multiple of 2^14, safety with overlapping disk damage, the directed test of pinned pages, the
migration's abort and result, and the nested asyncio transactions. The isolation experiment's control now runs on the recorder's core instead of following the
observed leader. The expected failures of export, the clocks, the first create and the queued locations accept only their own result. This reviewer
tightened the three that did not yet: lost nodes, the short serial, and `RefusedWriteIsNotAppliedWithoutTheController`.
`BackupSurvivesPurgesOfAFullTrash` now requires a purge, but still does not check why its cut ended.

Three testers' scripts no longer reach their verdict *(run, at 5836f9d)*:

| Script | Why it stops | Verdict |
| --- | --- | --- |
| A late `garbage enable` configures a new shard | Its partition no longer begins between the command's two requests | Not an effect of that fix. With a delay of 0.25 s instead of 0.15 s, it reaches its case and passes |
| A quota counts migrated entries twice | The second create fails with `unavailable` instead of `quota_exceeded` | **A partial fix.** The wrong answer is gone, but the create still fails at 60% of the limit. `SumThatRepeatsAPartitionRefusesOnlyAsRetryable` is the expected failure |
| A former member restores a freed file | `recover-shard` refuses the former voter, and names `--accept-freed-data` | A right fix: no surviving node knows what was freed |

## Triggers and the count of branches

Reviewed by a model that wrote neither change, by reading.

- f12804f4: no assertion changed. The trigger of `test_verify.py` no longer accepts a crash of `export`. Two triggers of `test_bench_run.py` now accept
  status 1, which a rename causes, and lose an incidental check for repeated paths.
- 8b59a8c2: as strict. The timeout is 900 s again, and seeds 1 to 800 still run under the sanitizers. Only the count of their branches does not.

## Changes since 7b1cf93

A further reviewer, a model that wrote none of these changes, read every changed or removed line in `tests/`, `scripts/` and `.ci/` up to 05d4d919.
`bench/` has none.

| Change | Verdict |
| --- | --- |
| A proposed second control for P5, on the cores of the observed leader and a follower | **Rejected: it hides a fault,** as that of 90c63ef did. With the flood aimed at the observed shard itself, two of four runs exceeded the factor of 2. Both turned from "VIOLATED" into "host stalled", which exits with 0 *(run)* |
| 8ff7b43b: a transaction that ends with an open fsspec file raises, where a test expected it to store the file | The new tests are as strict, and nothing is lost silently. But **a program of 95d95ac breaks:** `pickle.dump(value, fs.open(path, "wb"))` in a transaction stored its file, and now gets `EBUSY` *(run)*. The changelog has the step |
| fc9cf6e8: the mark `garbage.share_exceeded` has a prefix that the seeds need not reach | An exemption of a new mark, so no earlier check is lost. `QuotaGarbageTest` asserts that refusal, but no seed runs it under faults |
| `replica_reads.py` starves the replicas of CPU time | Accepted: it makes relays answer, and no check changed |
| `linearizability.py` selects the mutations once | Equivalent |
| `MigrationMovesANewNestedPartition` passes the destination's listing through its filter | Stricter: it runs the command's code, and asserts the missing route and the final owner. The filter ends before the nested migration, so only the listing runs on a lagging node |
| `FiveVoterRollbackTest` expects a skip of terms, instead of a leader that keeps its term | Follows the fix. It dropped the witness with a later term and a compacted log, which 3e4e9c87 tests again |
| `VoteFloorFromTheLeaderDoesNotHideAVoterFromItsRecovery` has four voters | As strict: it still fails if the floor names only the leader *(run)* |
| `test_only_one_process_keeps_a_node_id` is replaced | Accepted: its successors check for a second majority. That a process exits beside a running one is now asserted only in the simulator |
| `trash_memory_test.cc`, `blocked_client_test.cc` | Stricter, with the same limits. The cases that stay open have their own expected failures |
| `test_memory_limit.py` | Only a new test. The product changed when it failed, and its limit did not |
| 31e55af6 made the restore without file handles an expected failure | 312e0b75 made it an ordinary test again. Its price, `chown`, is an expected failure |
| On the simulated disk, each write marks a file as the original | Follows the product and the kernel, and `test_fuse_data_directory.py` uses a real file system |

The other changes add cases, follow interfaces, or turn expected failures into ordinary tests with the same or stricter assertions.

The same reviewer then read the changes up to 19c87376.

| Change | Verdict |
| --- | --- |
| bb555104: 16 seeds with full disks also count toward the required branches | Accepted: they are checked, and the other seeds keep their random numbers |
| 05a6e686: CI runs the independent check, and accepts a violation of "P5 overloaded shard" | Stricter than no run. But it accepts any factor, so CI cannot notice that this miss gets worse |
| b4f8d796, df8fa729: two expected failures have narrower triggers | Accepted: the former triggers are ordinary assertions now |
| d12cb19b: a new test accepted any exit status of an incomplete `admin migrate` | b785a152 requires the error |
| `DuplicateNodeTest` allows two exits | Accepted: only in the expected failure that shows them |
| bc6c4a6d: `OtherShardStopsAtTheLastKnownLimit` allows five creates instead of two | Looser, like the product. The former case is an expected failure. But **no test checks any more that a new leader enforces the stored limit** |
| bc6c4a6d: `StagedGarbageTest` gives the staging directory a quota | It adds a case, but **drops the one that first showed the bug** |

## Changes since 19c87376

Another reviewer, a model that wrote none of these changes, read every changed or removed line in `tests/`, `scripts/` and `.ci/` up to 4b86b504.
`bench/` has none. No change loosens a limit, a workload or a seed.

| Change | Verdict |
| --- | --- |
| 989b73f3: `KnownIssuePeerWithAnExpiredPinStopsBothProcesses` is an ordinary test, and left the known issues | Stricter for its stall of 100 ms. But it **hid the rest of the bug:** with stalls of 300 to 1,500 ms, both processes still exit with both seeds *(run)*. `KnownIssueLateProbeReplyStopsBothProcesses` and the README have that case again |
| 49ff20c0: one test of `test_long_paths.py` replaces a test of the error and an expected failure | Stricter: all partitions must move, and the data is checked |
| `test_compressing_open_of_a_cache_stores_the_file` no longer accepts `EBUSY` | Stricter |
| `StagedGarbageTest` runs with and without the nested quota | It restores the case that bc6c4a6d dropped |
| `MigrationMovesANewNestedPartition` passes a timeout of 10 minutes | It follows a new parameter, with the same assertions |
| aa31b09d removes `TrashCredentialTest` with its fix | Accepted: `QuotaProtectsTheTrashOfOthers` and the README keep the bug |
| 4b86b504 makes the test of a reverted fix an expected failure | Accepted: the same limit and workload, and the README lists it |
| The fixtures of the recovery, replay, trash, authentication and slow sync tests take parameters | Equivalent |

Three new tests depend on real time. None changed its result on a loaded host *(run)*.

| Test | Runs | Weakness |
| --- | --- | --- |
| `test_slow_import.py` | 9, six of them together on three cores | A stall of several seconds could exceed the import's timeout of 10 s |
| `test_known_issues_client_restart.py` | The same; over 6,000 requests failed in each of those six | Any failure of the benchmark without a report skips it |
| `KnownIssueClientsWithoutUdpEvictEachOther` | 60, four at a time on two cores | None found |
