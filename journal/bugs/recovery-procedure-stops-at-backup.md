# The recovery procedure stopped at its backup

- **Found by** a model as tester, on real processes.
- **How it showed.** With two of three hosts lost, `backup --skip-unavailable` failed after 42 s with "no shard has a leader", and the manual's `&&` skipped the recovery.
- **Cause.** The backup waited for an election that no shard could hold.
- **Fix.** The manual omits the backup if no shard serves. The backup fails after 2 s if no shard has a leader or a running majority, and names the next step.
  It still fails, since a script must not take a missing backup for a good one.
- **Test.** `test_backup_without_any_majority_names_the_recovery`.
