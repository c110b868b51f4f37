# A `close` still published a part of an append

**Found by.** A model as tester.

**Symptom.** Another host's bytes were inside records of 300 kB, and rarely of 201 bytes, although all calls succeeded. It needed a buffer that was not resident, a `close` in another thread of the writer, or a mount in its own PID namespace.

**Cause.** The mount guessed from a request's range whether the kernel had split a `write`, but a page fault in the buffer splits it anywhere. It also took a `close` in the writer's process for the end of the `write`.

**Fix.** Each append counts as in progress until there is evidence of its end. See [the decision](../design/mount-append-end.md).

**Tests.** `test_mount_appends.py`.

**Still open.** A `write` that stalls for 2 s counts as ended. The expected failure `test_stalled_append_stays_whole` shows it with a buffer that is mapped from a stopped mount.
