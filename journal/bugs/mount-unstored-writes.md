# The mount did not store some completed writes

**Found by.** A model as tester.

**Symptom.** `umount` lost the mapped writes of 744 of 1,000 files. Asynchronous `O_DSYNC` writes were not durable. A repair discarded a sequential writer's output. A kill undid SQLite's commits. A failure after `munmap` was not reported.

**Cause.** The unmount drops queued releases. The kernel sends no `FSYNC` after asynchronous direct I/O. Only a draft without kept bytes followed a repair. `ftruncate` counted as an overwrite.

**Fix.** The daemon publishes at its end, and before the reply to such a write. A draft can change its base. Only `O_TRUNC` begins an overwrite. The file's next `fsync` reports a failure after the last close. See [the rules](../design/mount-rules.md).

**Tests.** `test_unmount_stores_the_writes_of_mappings`, `test_asynchronous_write_with_o_dsync_is_published`, `test_sequential_writer_follows_a_repair`, `test_kill_keeps_a_truncation_by_descriptor`, `test_next_fsync_reports_a_failure_after_munmap`.
