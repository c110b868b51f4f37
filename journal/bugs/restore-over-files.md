# A copy that was restored over the files passed for the original

**Found by** the storage tester, a model.

**Symptom.** After `cp -a backup/. data`, with no witness, the node voted and 20 acknowledged files were `not_found`.

**Cause.** A copy was recognized by the inode and birth time of the newest segment, which `cp` keeps when it overwrites a file.

**Fix.** Each segment gets one block far beyond its end, at an arbitrary offset that is part of its identity. `cp` truncates the file,
which frees that block. Where extents cannot be listed, a change time that differs from the modification time counts as a copy.

**Rejected.** The change time everywhere: `chown -R` on a moved disk would count as a copy, and a majority would then not resume without the third
node. It also misses `cp` without `-a`. A time in each batch: a torn or refused write changes the file's time without a batch.

**Regression.** A tester of the fixes, a model, showed that `chown -R` then blocks an honest majority on tmpfs. There the file's block count now shows
the mark.

On ZFS and NFS, no attribute of a file tells `chown` from `cp -a`. But a restore cannot undo a rename: it leaves the newer name, or deletes it and creates a new file. So there the log renames an empty file after each
commit, and the name has the position and that file's own identity. This also detects `cp` without `-a`. A marker that is written at a clean stop was rejected, since containers run `chown` after a crash too.
`rsync --inplace --delete` still passed in two ways, both shown on the simulated disk only. Without birth times, the new file could get the old inode number; the name now covers the file handle, which has the inode's generation. And
a new file counted as no evidence, so a restore that set no times passed; it now shows a copy.
A tester of the fixes, a model, showed that an intact directory on FUSE then counted as a copy, so a majority did not resume. FUSE handles change with a remount, and are now ignored.

On bindfs, a plain restart still counted as a copy in some runs. The suspects, file handles and the ioctl for btrfs, were not the cause. `futimens` was meant to make the change time equal to the modification time, but FUSE
takes one from the kernel and the other from the backing file: they differed in 11 of 12 calls. The stored identity then had a random mark. Only writes set the mark now, and stored identities no longer depend on reading it.
With the write-back cache of fuse-overlayfs, 2 of 10 remounts still counted as a copy, so the two times may now differ by 100 ms. A slower write-back, or a power loss that drops the times, can still cause that.

Without birth times and handles, a restore can reproduce every name, byte, inode number and modification time. It then differs from `chown -R` in nothing, so both now count as a copy (`KnownIssueChownWithoutHandlesCountsAsACopy`).
A restore that sets no times changes the modification time of the position file. Rejected on paper: an access time in the future, and a hard link that pins the inode. `rm` and `cp -a` reproduce both.

What it misses: a backup from the last 100 ms of commits before a power loss; and on FUSE, one that is restored within 100 ms of its last commit.

**Tests.** `OriginalMarkTest`, `PositionFileTest`, `InterruptedStartTest`, `tests/cluster/recovery/test_old_disks.py`, `tests/cluster/recovery/test_fuse_data_directory.py` and `LinuxFileSystemTest.IdentityOfAMarkedFileChangesWhenACopyOverwritesIt`.

**Cost.** One block and one sync for each segment file. Without FIEMAP, a rename for each commit, which on NFS is a round trip, and no io_uring. `dd conv=notrunc` remains a block-level rollback.
On FUSE, a position file of an unreleased build that named the inode counts as a copy once. 95d95ac wrote no such file.
