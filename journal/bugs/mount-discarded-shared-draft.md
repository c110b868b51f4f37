# A refused publication discarded bytes that descriptors relied on

**Found by.** A model as tester, and then the developer of the first fix. It was a regression after 0.3.0, in no release.

**Symptom.** With `synchronous=NORMAL`, SQLite's `-wal` file outgrew a quota. 3 of 200 rows that had been checkpointed long before were then missing. After the first fix, a refused checkpoint of the only connection
still left the next connection with "file is not a database".

**Cause.** A refused `close` or `fsync` returned `-wal` to its former frames. `-shm` still indexed the discarded ones, so another connection read frames of other pages. The first fix kept the changes only for another descriptor that could
read and write. That missed the caller's own descriptor, a child's copy of it, and a connection that a seal makes read-only.

**Fix.** A refused publication keeps changes in place while any descriptor can read them. See [the rules](../design/mount-rules.md#shared-drafts).

**Tests.** `test_refused_checkpoint_of_the_only_sqlite_connection`, `test_refused_changes_stay_until_the_last_close`, `test_refused_rename_loses_no_changes`, `test_failed_close_keeps_the_writes_of_another_descriptor` and
`test_idle_updater_inherits_refused_changes`.
