# With `--file-ttl`, a write to one name overwrote another file

**Found by.** A model as tester. It was a regression after 0.3.0, in no release.

**Symptom.** A reader had `model.pt` open, and another host renamed it to `model.bak`. After a `stat` of `model.bak`, a write to `model.pt` replaced the bytes of `model.bak`.

**Cause.** The lookup moved the open node to its new name, while the kernel still cached the former one for that inode. A request names only the inode.

**Fix.** With `--file-ttl`, neither a lookup nor a rename moves a node that it has not found at the node's own path. The lookup marks it as stale, so its writers get `ESTALE`, as in 0.3.0.
Two other options were rejected by reading. An invalidation of the former name is asynchronous. A check for the thread's recent lookup would take the `stat` of the new name for one.

**Test.** `test_write_to_a_cached_name_spares_the_renamed_file`.
