# `stat` on a mount returned a former mode beside other calls of `stat`

**Found by.** `test_stat_is_linearizable_beside_other_calls_of_stat` failed once in 175 runs with a sanitized daemon. A loop with eight processes then showed the fault in 0.3.0 too.

**Symptom.** After a completed update, `stat` returned the former mode, mostly with the new time: 9 times in 48,000 updates with 0.3.0, and 3 times in 21,000 just before the fix.

**Cause.** Inferred from those torn results: the kernel marks an inode's attributes as valid before it has stored them, and `stat` copies them without a lock.

**Fix.** For 0.1 s after a change, a file's attributes have no lifetime, so each call uses the reply to its own request. The loop then had no fault in 50,000 updates.

**Tests.** `KernelCachesNoAttributesThatHaveJustChanged`, and rarely the test above.
