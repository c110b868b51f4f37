# The exemptions of the combination checkers, narrowed

[A review](review-of-changed-tests-after-clones-and-the-feed.md) found five exemptions that were wider than their reasons.

| Checker | Was exempt | Is exempt |
| --- | --- | --- |
| `ObjectStore` | An object, for the rest of the run, after one staged copy had outlived its source | That copy, and later marked copies of it while no regular marked owner exists. Each other owner is checked. Only the leak of such an object stays excused, since the copy can keep a sweep from queueing it |
| `clones.cc` | Each orphaned copy that a killed or timed-out clone published | One that a workload's own rename or restore moves out of its staging directory, or after a recovery |
| `garbage_delivery.cc` | An object that was ever shared: from being due, from the check of releases with the queue off, and from leaks after any recovery | It is due after a successful sweep that started after its last release. Only the recovery of a shard that has released it excuses a leak |
| `dataset_versions.cc` | A shard's whole step, if a merging import ended in it | The entries that the import adds |
| `recovery_report.cc` | Each entry that left any shard during the recovery | One that was absent from the shard during the last run that reported it |
| `file_removals.cc` | Each file in a staging directory | Those in the staging directories of a destination whose clone runs, has failed or was started as a command |

**One false alarm,** in 3 of about 270 seeds with clones. The workloads clone any directory, also one with an orphaned copy. That clone is faithful, so a copy now counts against a clone only if no marked file at all had its object.

The injected bugs `clone_skips_comparison` and `sweep_ignores_trash` still fail within the first two seeds.

**Another false alarm,** of `check_quota_reads`, in 1 of about 1,200 seeds. `get_quota` summed the usage of a directory that was counted but had no limits, and returned it with limits that were set later in the call. Both held during the call, which is
what the checker requires. But its model had no usage for a directory without limits. Now it has one while the shard counts that directory.
