# The mount's stale directories bypassed modes and their TTL

**Found by.** A model as tester, and a model's review.

**Symptom.** A former working directory gave access to a private one at its path, and `unlinkat` deleted a replacement's file. Concurrent callers saw a directory of any age. `O_TRUNC` kept the set-ID bits.

**Cause.** A directory's inode stood for its path, and a detached one was never refreshed. Callers did not wait for another's refresh, and old attributes got a full TTL. Atomic `O_TRUNC` leaves the bits to the daemon.

**Fix.** The inode stands for the id, and changes verify it first. Callers share the refresh, and get the remaining TTL. The kernel clears the bits. See [the rules](../design/mount-rules.md).

**Tests.** `test_descriptor_does_not_reach_the_replacement_of_its_directory`, `test_descriptor_works_again_once_its_tree_is_back`, `AllConcurrentCallersWaitForTheRefreshOfADirectory`, `test_truncating_open_clears_the_set_id_bits`.
