# A store that was itself an unmounted mount point took writes

**Found by.** A model as tester.

**Symptom.** `/etc/fstab` named the store's directory, or one server's. An overwrite through fsspec or the mount succeeded, other hosts got `EIO`, and the former object was released.

**Cause.** Both read `/etc/fstab` only for a missing directory, but an empty mount point exists.

**Fix.** Both read it before they create a server's `.staging` directory, with that path.

**Tests.** `test_unmounted_mount_point_of_fstab_takes_no_object`, `test_store_below_an_unmounted_file_system_takes_no_write`.
