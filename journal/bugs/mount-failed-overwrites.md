# A failed or killed write through the mount replaced good contents

**Found by.** A model as tester, and a model's review.

**Symptom.** After `ENOSPC`, `close` published a prefix. So did a killed writer with a child, an io_uring or 1,600 groups. A repeated `rename` installed an empty file. A failed write's bytes stayed readable.

**Cause.** A failed write left no mark on the draft. Any process's `close` published it. The exit code was that of a thread, from the first 16 KiB of `status`. `rename` ignored a detached inode's error. The kernel kept the page.

**Fix.** A failure discards an overwrite, which only its own processes publish. The mount reads the process's exit code. `rename` fails while a descriptor has lost changes. A failed write is undone, and its pages are invalidated. See [the rules](../design/mount-rules.md).

**Tests.** The first tests of `test_mount_failures.py`, `test_fsync_of_an_overwrite_publishes_for_a_child_and_fails_for_others`, and `test_killed_overwrite_is_not_published_by_another_task`.
