# A mount wrote to the local disk below an unmounted store

**Found by.** A model as tester.

**Symptom.** With NFS late at boot, an overwrite and its `fsync` succeeded. All hosts then got `EIO`, and the former object was released.

**Cause.** Each write created all missing directories.

**Fix.** The mount creates no store that it has evidence of: a file system of `/etc/fstab` above it is not mounted, the mount has seen it, or a write has gone to a file with objects. The guide's line also orders the two mounts.

**Not chosen.** `mount.ridgeway` first refused a missing store. That broke the documented line of `/etc/fstab` for a new store, and missed a store that is itself the mount point. Any file with locations is no evidence either, since other programs can own those.

**Still open.** If `/etc/fstab` does not name the store's file system, the first write to a new file cannot be told from a first use. That needs an id of the store in the namespace. An overwrite at an empty mount point is [refused now](store-at-unmounted-mount-point.md).

**Tests.** `test_store_below_an_unmounted_file_system_takes_no_write`, `test_write_to_a_stored_file_creates_no_store`, `test_store_that_has_vanished_is_not_created_again`, and the expected failure `test_new_file_creates_no_second_store`.
