# `chmod` failed with `ESTALE` beside the same mount's renames

**Found by** one failure of `test_concurrent_calls_on_one_mount_never_conflict`, in `removexattr`. Beside two threads that renamed files onto the path, 2 to 4% of the calls of `chmod` and `removexattr` then failed.

**Cause.** A change of a node that this mount had removed since its lookup returned `ESTALE`. The kernel repeats the call only once, so two such overlaps reached the program.

**Fix.** The change precedes the removal, as on ext4 and as for an open file. With `--file-ttl` that needs a lookup in the last 0.1 s, since a cached name may lead to another file. None of 24,000 calls then failed.

**Test.** `ChangeOfAFileThatWasRemovedAfterItsLookupPrecedesTheRemoval`.
