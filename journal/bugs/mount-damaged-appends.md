# The mount's appends were torn, starved or misplaced

**Found by.** A model as tester.

**Symptom.** `: > log` beside an appender left NUL bytes. Two hosts' lines were inside each other. An append of 128 MiB lost 100 races and was dropped. With `--layout copies`, each append copied the file.

**Cause.** Atomic `O_TRUNC` takes no inode lock. The kernel splits a `write`, and another process's `close` published the first part. Each conflict copied the tail again. The layout was applied to a single location.

**Fix.** `O_TRUNC` is no longer atomic, a `close` leaves out a partial append, the tail is committed once, and one location is a concatenation. See [the rules](../design/mount-rules.md).

**Tests.** `test_truncating_open_beside_an_appender_leaves_whole_lines`, `test_concurrent_appends_of_random_sizes_stay_whole`, `ConflictsOfAnAppendRepeatNoCopy`, `test_append_with_the_layout_copies_adds_only_its_bytes`.
