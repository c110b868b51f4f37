# A copy that was restored over the files passed for the original

**Found by** the storage tester, a model.

**Symptom.** After `cp -a backup/. data`, with no witness, the node voted and 20 acknowledged files were `not_found`.

**Cause.** A copy was recognized by the inode and birth time of the newest segment, which `cp` keeps when it overwrites a file.

**Fix.** Each segment gets one block far beyond its end, at an arbitrary offset that is part of its identity. `cp` truncates the file,
which frees that block. Where extents cannot be listed, a change time that differs from the modification time counts as a copy.

**Rejected.** The change time everywhere: `chown -R` on a moved disk would count as a copy, and a majority would then not resume without the third
node. It also misses `cp` without `-a`. A time in each batch: a torn or refused write changes the file's time without a batch.

**Regression.** A tester of the fixes, a model, showed that `chown -R` then blocks an honest majority on tmpfs. There the file's block count now shows
the mark. On ZFS nothing tells `chown` from `cp -a`, and the node prefers waiting for the third voter to a loss.

**Tests.** `OriginalMarkTest`, `tests/cluster/test_old_disks.py` and `LinuxFileSystemTest.IdentityOfAMarkedFileChangesWhenACopyOverwritesIt`.

**Cost.** One block and one sync for each segment file. `dd conv=notrunc` remains a block-level rollback.
