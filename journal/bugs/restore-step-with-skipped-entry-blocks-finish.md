# One failed entry blocked `restore --step finish` for ever

- **Found by** a model as tester, by reading.
- **How it showed.** A share that had skipped an entry with `--keep-going` was never recorded. So `finish` refused, and the quotas, the trash and the garbage settings stayed unrestored.
- **Cause.** `CreateEntries` returned a skipped entry like any other error.
- **Fix.** Such a step is recorded as partial. `finish` names it, and with `--keep-going` ends as a restore in one command does: it seals nothing and exits with 1.
- **Test.** `test_restore_in_steps_finishes_without_skipped_entries`.
