# Calls of a mount outlasted its death and fatal signals

**Found by.** The first was known from reading, and the second was documented.

**Symptom.** If the mount died while a thread sent an invalidation, calls could wait until `umount -f`. No signal ended a call during an outage.

**Cause.** That thread waits for a lock of an unanswered request, and keeps `/dev/fuse` open. Linux 7.3 lets a kill end the wait, so the hang itself was not reproduced. The daemon ignored `INTERRUPT`.

**Fix.** A child process aborts the connection when its parent dies. A lookup, `getattr` or `open` is answered once its caller has a fatal signal. A change is not, because the kernel would release its directory's lock too early.

**Tests.** `test_mount_lifetime.py`. It keeps the device open with `pidfd_getfd`.
