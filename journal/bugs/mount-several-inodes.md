# One file of a mount had several sets of locks and pages

**Found by.** A model as tester, and a model's review.

**Symptom.** Two processes held one exclusive lock after a kill or another host's write. After one refused commit, SQLite lost 50 rows that other processes had committed. A bind-mounted file never changed, a reopened descriptor
bypassed a new mode, a mount missed its own appends, and readers failed because of another descriptor.

**Cause.** Each change of the contents, and each failed publication, gave the file a new inode. The former one kept its locks and pages, and all of its descriptors shared one error.

**Fix.** The daemon keeps locks by entry id, and errors by handle. A failure or a repair keeps the inode. An `open` without a lookup revalidates, and a lookup finds open nodes by id, and publishes the appends to former versions. See [the rules](../design/mount-rules.md).

**Tests.** `test_mount_locks.py`, `test_open_file_is_found_below_a_new_directory`, `test_idle_sqlite_connection_destroys_no_later_commit`, `test_refused_commit_fails_only_the_descriptors_that_wrote`, and the tests of `test_mount_freshness.py` for opens and appends.
