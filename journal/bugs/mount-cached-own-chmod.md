# With `--file-ttl`, `stat` missed the mount's own `chmod`

**Found by.** A model as tester.

**Symptom.** After another host's write, `chmod 600` succeeded, and `stat` gave 644.

**Cause.** The update only marked the node as stale, while the kernel kept its name.

**Fix.** With a file TTL, a node that is not open becomes the version that the update has found.

**Tests.** `test_cached_file_shows_its_own_chmod_after_another_hosts_write`.
