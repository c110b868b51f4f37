# A writer that was suspended inside `close` published a freed object

**Found by.** The design of [staging entries](../design/staging-entries.md), which accepted it.

**Symptom.** A collector freed the object between the writer's check of its staging entry and its write. The write then replaced a good file with a missing object. The mount had no such check at all.

**Cause.** The collector took age for the writer's death.

**Fix.** The writer holds a shared `flock` of the object from before the check until the reply, and the collector skips a locked object. See [the options](../design/unfinished-fsspec-writers.md#a-writer-that-is-suspended-inside-close).

**Open.** A store without locks across hosts, such as S3, and an NFS client that has lost its lease.

**Tests.** `test_collector_spares_a_writer_that_is_suspended_in_close`, `test_collector_that_misses_the_lock_frees_no_object_of_a_writer` and `test_collector_spares_the_object_of_a_publication`.
