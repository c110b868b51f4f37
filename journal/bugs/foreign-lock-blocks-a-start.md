# Another program's lock on a log segment blocked a node's start

**Found by** a model that reviewed the system calls (`system-call-assumptions.md`).

**Cause.** A start waited for an exclusive lock on each segment, because an asynchronous write of a killed process holds a shared one. The kernel shows one lock at a time, so a foreign one may hide that.

**Fix.** Two facts prove that no such write exists. An exclusive lock excludes its shared one. And the kernel grants a read lease only if nothing has the file open for writing, as that write has. Both hold for the locks of earlier releases too.

**Tests.** `ForeignLockOnALogSegmentDoesNotDelayTheStart` and `ForeignLockDoesNotHideAWriteInFlight`.

**Limits.** The start still waits, and logs why, for a shared lock while some program has the segment open for writing, or on a file system without leases. That cannot be told from a write in flight.
