# Review of the final fixes before 0.3.0, and of the checks removed since 0.2.0

A model that wrote none of these changes reviewed them. It ran only what is marked *(run)*, and injected no bug into a checker.

## Two losses in the import's search of the trash

Both were reproduced on real nodes *(run)*. After b60d6afc, the same reproducers pass *(run)*.

| Case | Cause |
| --- | --- |
| A tree enters the trash during an import, which creates one of its files again and then stops at a bad line. The import reported only that line, and the purge freed the file's data | An import that stopped early skipped its last search |
| A writer has two grants. A file moves from one to the other, whose ancestor is then trashed. An import of the old path succeeded, and the purge freed its data | A nested grant was searched only if it overlapped the input's paths |

A killed import still makes no last search. That is a known issue, without an expected-failure test. Its repetition advises `trash restore`, which fails while the imported directory exists *(run, after an early stop)*.

Nothing was lost when the tree was purged, removed permanently, or renamed and then trashed during the import, with either role *(run)*. A correct import succeeded with a grant of `/`,
and with a second grant that names a file, a path below a file, a missing path or a trashed one *(run)*.

## Other product changes

Reading found no defect in these.

| Change | What was checked |
| --- | --- |
| 0ff1ce2b: followers learn the commit of a membership at once | It sets the flag that a heartbeat sets, once for each membership, and after the check of the entry's term. No commit rule changed |
| f3a9f662: no wait for a slow leader | A hinted write still has its backoff, and the hint still marks the leader as overloaded. No reference to the deleted coverage mark remains. The ablation was not repeated |
| 388394de: a dropped control request is forgotten | A request expires only when no copy of its callback exists, so an old callback cannot remove the record of a retransmission |
| 4945628c: a new shard is no evidence of the garbage settings | The new condition includes the old one, so it only adds warnings and refusals. An online shard that owns `/` still counts |
| 2c68c80d: a hot split leaves a quota with a pending restriction in place | It omits only the fragment with hash 0, and then returns early if no other remains |

## Changed tests and checkers

0ff1ce2b, 388394de and 2c68c80d only add tests, and f3a9f662 changes none.

| Change | Verdict | Reason, and what remains unchecked |
| --- | --- | --- |
| 4536196a: `CheckAllowances` exempts each shard's last 270 ms | **Weaker than before; as strict as the manual, plus 20 ms** | The manual allows the writes of one check interval. The window slides, so a shard that never refuses still fails. It uses the time of the reply, so a delayed reply can exempt an older entry. A committed entry whose call has not ended is not exempt, so a burst can still raise a false alarm. 40 new seeds with `quota_teams` passed *(run)* |
| f0b5f94a: `quota_usage.cc` samples a counted directory without limits | **Hides no wrong usage** | The new samples are the true usage at a time within the call. They replace samples of 0, which excused a wrong exact usage of 0. As before, limits and usage may come from different moments of the call, and the time before a directory is counted still excuses a usage of 0 |
| 4945628c: `garbage_settings.cc` | **Weaker by exactly the product's new rule** | It also accepts older settings if each online shard has no settings and only trash partitions. It copies the product's condition, and does not require the warning. `ShardStaysOfflineIfAnotherStartsEmpty` and its new sibling now do, so that test is stricter |
| 33e2b0fb: the test of a tree that is trashed during an import | **Stricter** | The expected failure became a test of the exact message and of the freed objects *(run)* |
| 68c5aee4: the independent check waits for a sweep and a backup | **Same assertions, weaker evidence** | The required sweep and backup may now follow the last fault, so a pass does not show that one succeeded during a fault |
| 68c5aee4: the forwarded writer's directory no longer migrates | **Stricter for forwarding** | Its successes now prove forwarding. That workload no longer combines it with a migration |
| 1c802610: `replacement_cluster` | **Stricter** | It keeps each check and its preconditions, and adds random commands. The final backup also stays mandatory |
| ddd9f608: `private_root.py` | **As strict** | It changes only the set-up |

## Lines removed from fault tests since 0.2.0

The present cluster tests of exports, scans, restore safety, the revoked seed and the recovery's fault model passed *(run)*.

| File | Verdict |
| --- | --- |
| `simulation/faults/main.cc` | **As strict.** The code moved to `seed_program.cc`, with the same defaults and exit status |
| `burst_isolation_test.cc` | **Stricter,** and [reviewed](review-of-changed-tests-after-clones-and-the-feed.md). Parameter 0 has the former 100 clients, rates and limit of 2 |
| `former_voters_test.cc` | [Reviewed](review-of-fork-fixes.md), and that review's gaps are closed: `AcceptedCopiesSkipTheForgottenTerms`, and four tests of restarts 2 s and 10 s apart. A block-level rollback is now tested for its isolation, and may resume |
| `test_known_issues_export.py` | **Stricter.** `test_export_to_file.py` has the same case as an ordinary test |
| `test_known_issues_restore.py` | [Reviewed](review-of-garbage-fixes.md). Both cases are ordinary tests in `test_shared_locations.py` |
| `test_known_issues_lost_nodes.py`, `test_known_issues_recovery.py`, `test_known_issues_revoked_node.py` | **A weaker requirement, as strict as the fault model.** These behaviours were not fixed: [the guarantees](../../docs/guarantees.md) now exclude them. The successors assert what is still promised, and [were](review-of-garbage-fixes.md) [reviewed](review-of-disk-repair-fixes.md) |
| `recovery_membership_test.cc` | [Reviewed](review-of-garbage-fixes.md). Its gap is closed by `FirstDeliveryWaitsUntilEveryVoterHasLoggedTheSettings`. Equal ids after two recoveries one period apart are also unfixed and in the fault model; the successor tests one second more |
| `test_restore_safety.py` | [Reviewed](review-of-garbage-fixes.md). Only the refusal of `--merge --to` after a rename has no successor, since that command must now succeed |
| `test_scan_integrity.py` | **Stricter for renames,** and [reviewed](review-of-changed-tests-after-routes-and-scans.md). This file still lacks two former checks: valid JSON from a failed `find`, and an export during a permanent removal |
