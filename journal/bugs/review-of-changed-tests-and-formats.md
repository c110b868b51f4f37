# Review of the changed tests and formats after 01a5a2cb

**By** a model as reviewer, which wrote none of these changes. It read each change of an existing test, checker or model up to 22d03c29, and those of `trash_memory_test.cc` since fcdc4874.
No limit, timeout or seed was relaxed. Four tests had become weaker than necessary, and one workload now avoids an open bug.

## Made strict again

| Change | What it no longer checked | Now |
| --- | --- | --- |
| `ObjectStore::RecordDuplicate` (2b3ccf3f) excused each object without an owner before the commit | A wrong release of a new object that one commit gives to two marked files, or of one that is cloned while its only owner is in a rename's intent | It ignores only the unclassified files of the same commit, as the model of orphaned copies does. The checker was wrong, and the product right |
| `QuotaLimitsTheLocationsThatANestedQuotaQueues` stopped at the first refused rename | A client that goes on for the remaining of its 1,500 steps | All steps run, and repeat the refused rename |
| `test_restore_refuses_after_a_forgotten_delivery_of_an_earlier_entry` takes its backup with the queue on | The refusal of a backup that was taken with the queue off, and without a search | `test_restore_refuses_a_backup_without_a_search_after_a_forgotten_delivery` |
| The tests of disputes replaced those of `ErasedMigrationTest` | The warning "both own", and the hidden write, which both remain below feature version 7 | `ErasedMigrationBeforeUpgradeTest` |

## Accepted

| Change | Why |
| --- | --- |
| Expiry of a cursor (9cd12455) | The manual says that a buffer overwrites. The excuse needs a nearly full buffer that has dropped the cursor's next record, so an expiry without a cause still fails |
| Warning about lost garbage settings (9cd12455) | The source of the migration was online with its whole log. The model also excuses fewer changes of the settings now |
| Restart of a delay of 0 (ebfd5512) | The manual documents the restart. At that delay each `resume` under one of the same suspensions counts as one, which can hide only a late delivery after a raise |
| Copies of one commit (c0e66d99) | They were no source of each other. The first now counts as lacking a source, so a clone that publishes it fails the check |
| `KeepCutsAlive` in `trash_memory_test.cc` | The same code as the lambda that it replaces |
| `DamagedLastBatchOfOlderSegmentIsCorruption` | The end block extends the file, so it damages the same block as before |
| `WalkSkipsADirectoryThatWasRemoved` | Its script refused the pages of a directory that still existed. That case now has a test of its own, which requires an error |
| `test_backup_with_a_file_of_a_killed_restore_is_refused_after_its_delivery` | A backup with the queue off now removes the entry, which another test checks. The assertions are the same |
| `test_standby_mirrors_a_new_export_of_its_source` is an expected failure, and two tests are deleted | The acceptance that they tested was [reverted](standby-refuses-its-source.md) |
| `test_disable_succeeds_on_a_full_node_under_writes`, and the former expected failures | Stricter than before |
| Helpers and parameters in the other scenarios, and `witness_fixture.h` | The same workloads and assertions |

`ContinuousMigrationsAndManyReadersBothProgress` is new, and requires only 190 of 200 readers. So it bounds an open bug, and does not show a fix of it.

## A workload that avoids an open bug

Since 22d03c29, the simulated operator [stops a former file copy](former-copy-blocks-recovery-of-a-new-shard.md) that blocks a recovery. That follows the command's advice, applies only to a node that a fault has copied, and draws the same random numbers.
But the seed had shown a fault of the product: a shard without a leader, whose recovery is refused. The advice then cost the last replicas of two other shards, which the checkers excuse as lost nodes.
The change stays, since no fixed seed reaches it. The bug has no expected failure.

## Log entries, stored formats and the ABI

- One field lacked its gate, and [stopped nodes of 0.3.0](content-hash-in-repairs-below-version-7.md). That is fixed.
- Disputes, `renumber_entry`, `inherit`, `unsearched_version` and the replacement of hints need feature version 7. `WasRecovered` differs from its former condition only after a dispute.
- The log's end block, the root's id in a cut's page, the marks of an export and the new fields of a backup have no gate. By the code, 0.3.0 ignores each.
- `include/ridgeway` has changed only in comments.

## Not verified

- The checkers were judged by their code and their authors' accounts. The five seeds pass with the present checkers, but the reviewer did not repeat their failures. At least 2933900850 now takes another course.
- `scripts/check-injected-bugs` was not run with the changed checkers.
