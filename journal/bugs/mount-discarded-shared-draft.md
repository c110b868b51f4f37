# A refused publication discarded bytes that other descriptors relied on

**Found by.** A model as tester. It was a regression after 0.3.0, in no release.

**Symptom.** With `synchronous=NORMAL`, SQLite's `-wal` file outgrew a quota. 3 of 200 rows that had been checkpointed long before were then missing.

**Cause.** A reader's `close` got the refusal, which returned `-wal` to its former frames. `-shm` still indexed the discarded ones, so an idle connection's checkpoint copied frames of other pages into the database.

**Fix.** A failed `close` or `fsync` keeps changes in place while another descriptor can read and write the file, or has changed it. See [the rules](../design/mount-rules.md#shared-drafts).

**Open.** A failed `fsync` of the file's only such descriptor still discards them, and a connection that opens before that one has closed trusts the index.

**Tests.** `test_failed_close_keeps_the_writes_of_another_descriptor` and `test_idle_updater_inherits_refused_changes`. `test_refused_checkpoint_of_the_only_sqlite_connection` is expected to fail.
