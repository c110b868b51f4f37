# Review of the changed tests for memory, forks and imports

A model that wrote none of these changes read each removed line. It ran only what is marked *(run)*, and built no mutant for them.
[The previous review](review-of-changed-tests-for-0.3.1.md) has the earlier ones.

## Up to fcdc4874

| Change | Verdict | Reason |
| --- | --- | --- |
| cf265399: `state_observer.cc` | As strict | Each step still walks every entry, and compares each field of `EntryView`. Removed ids count as changed, and so do all ids of an offline or recovered shard |
| cf265399: `object_store.cc` | Stricter | The counts of owners give the same gains and losses as the former sets. A duplicate is now also recorded if an update makes it |
| cf265399: `garbage_delivery.cc`, `clones.cc` | As strict | The former loops did nothing for an unchanged entry. The exception is the marks after a recovery, for which the checker reads each shard again |
| cf265399: `file_removals.cc` | **Weaker; narrowed** | A failed or killed mirror excused each removal below its directory for the rest of the run. Now it excuses only files that existed before it ended. 150 new seeds with imports passed *(run)* |
| cf265399: `replacement_operator.cc` | Was weaker; e5b89fb2 has restored it | Two owners of an object fail the run again |
| 58828103: `test_files_exchange_their_locations` | **Weaker; restored** | Undoing a fix also removed the second update and the case with a delay, which do not depend on it. Both pass *(run)* |
| 58828103: the other tests | Stricter | They allow fewer held locations. One expected failure became an ordinary test and one returned, with its known issue |
| The mount's `file_system_test.cc` | As strict | The same calls and assertions, with handles. The moved fixture keeps its checks |
| The recorder's `cluster.py`, and `report.py` | As strict | The same deadlines. Each scenario gets its own list of checks, and a violation in any is kept |
| `burst_run.cc` | Stricter | The new faults are off by default. Arrivals no longer slip when the clients' timer is late, so the offered load is not lower |
| `test_known_issues_change_feed.py` | Stricter | The deleted expected failure is now `test_accepted_older_copy_expires_only_a_later_cursor` |
| `test_import_mirror_safety.py` | Two of three deleted expected failures are ordinary tests; the third is narrower | A truncated listing is refused unless the caller states its truncated count. The manual forbids counting the input's lines |
| `replacement_cluster.cc` | Stricter | The final restore has the same precondition, and two further clusters get random commands |
| `recovery_freed_files_test.cc` | Stricter | Three tests require a refusal before their former assertions. The case that one test had lost has its own test |
| `local_cluster.py` | As strict | `export_entries` omits only the root's line, which the former export lacked. The wait for ports asserts nothing about the product |
| `test_release_fixtures.py` | As strict | `ok` without the search for locations includes "no problems". A restore issues new seal ids, and a new test compares the sealed paths |
| `test_upgrade_hold.py` | As strict | Exact versions instead of the previous one plus 1 |

## Since fcdc4874

| Change | Verdict | Reason |
| --- | --- | --- |
| `quota_reads.cc`: [a usage within one step](checker-misses-the-usage-within-a-step.md) | Weaker; justified. **The checker was wrong, not the product** | In the seed's trace, shard 3 had 5 entries and 1,396 bytes from 7.428 s until the reply. Shard 4 had 5 and 1,070 at index 630, and applied a create of 859 bytes and a delete of 786 by index 633. The reply, 11 and 3,325, is the sum with the create alone, and no other pair of the shards' usages since 7.361 s gives it. Both writes overlapped each other and the read, so that is a legal order. The trace does not show their order in the log. The checker accepts the whole range of such a step, not only its partial sums |
| `garbage_delivery.cc`: a restart of the delay after a failed `garbage disable` | Weaker; justified | It needs the suspension of `disable`, and excuses only a later delivery. It lasts for the rest of the run, which is longer than needed |
| `garbage disable --skip-check` in three tests | As strict | The assertions are the same, and the option gives them the former state. `test_removal_with_queue_off.py` covers the default |
| `ReplayThatFitsNoReplicaStaysWithinTheLimit` | Stricter in memory, **weaker in availability** | It required a lookup at the low limit, and now only after a node has more memory. That is the fix's cost, since the state fits no replica. A new test requires the lookup where it fits |
| `RestartRefusesSnapshotsAboveALoweredLimit` | Likewise | A node that used to start above its limit now refuses. The data must be whole with a higher limit |
| `QuotaLimitsTheLocationsThatANestedQuotaQueues` | Stricter | The loop ends at the first refusal, which it now requires, and the other team's create must succeed |
| The model of memory in the combinations | Stricter | The resident size includes copies, but the shortage that excuses a purge does not |
| Expected failures of forks, duplicate nodes, clocks, seals, quotas, the trash and memory that became ordinary | Stricter | The same set-up, and the former assertion must hold |
| The copy of an outdated input; options without an effect | Stricter | The case of an export must pass, and that of a listing stays an expected failure. A note became an error |
| 148f236f: `QueuedPagesOfAScanAreAnswered` | As strict | A second replica keeps the cut, so that the drain still removes the first. Each page must get the same error |
| 531957f0: the import of a current export | As strict, for a narrower rule | It uses the cluster's own export. That of another cluster must now be refused |
| 531957f0: `InterruptedDisableLeavesNoDeliverableEntryOfAFile` | Stricter | A queue that is off must be empty |

The commits were read up to 531957f0.

## Later changes

Another model reviewed these by reading.

| Change | Verdict |
| --- | --- |
| The tests that advance a restore or a mirror one send at a time, and the location exchange | As strict or stricter |
| `fork_replaces_stopped_voters` | Weaker: only a unit test catches it, at one of its two injection sites |
| `InterruptedDisableLeavesNoDeliverableEntryOfAFile` | Stricter, but its branch with `resume` starts from an empty backlog, so it would miss a removed second search |
| The import of a current export; `QueuedPagesOfAScanAreAnswered`; `IsReleaseFileOfImport` | As strict, or limited to the import's own file |
| Four tests of undone fixes in the mount and fsspec | Weaker, as declared: three expect a failure, and one asserts the released behaviour |
