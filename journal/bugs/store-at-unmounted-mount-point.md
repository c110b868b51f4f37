# A store that was itself an unmounted mount point took writes

**Found by.** A model as tester.

**Symptom.** `/etc/fstab` named the store's directory, or one server's. An overwrite through fsspec or the mount succeeded, other hosts got `EIO`, and the former object was released.

**Cause.** Both read `/etc/fstab` only for a missing directory, but an empty mount point exists.

**Fix.** Both read it before they create a server's `.staging` directory, with that path.

**Tests.** `test_unmounted_mount_point_of_fstab_takes_no_object`, `test_store_below_an_unmounted_file_system_takes_no_write`.

## Without a line in `/etc/fstab`

**Symptom.** An empty mount point that `/etc/fstab` lacks still took an overwrite. By reading, it also took new files of a process that had used the store before it was unmounted. And `echo x > file`
below a missing store emptied the file: the shell's `close` published the truncation, so the write found no locations.

**Cause.** The evidence of an existing store was only applied to a missing directory, and only when an object was created.

**Fix.** An empty directory counts as missing. A writer starts a server's directory only if it has never seen entries in it, and if the directory of one of the file's servers has entries. The mount's truncation to 0 makes that check too.

**Not chosen.** To require the file's own object, or its group's directory, would also refuse an overwrite after a new file has gone to the local disk. But it would refuse for good the rewrite of a file whose object is lost or belongs to another program.

**Cost.** The first write to a new store fails if it goes to a file with imported locations, until `.staging` is created. The error says so.

**Tests.** `test_empty_mount_point_without_a_line_in_fstab_takes_no_overwrite`, `test_empty_mount_point_takes_no_overwrite`, and `test_mount_point_that_has_become_empty_takes_no_new_file` of both clients.

## A store's path with a link

A model as tester found that the mount compared its store with `/etc/fstab` as text, so a link or `..` in the path hid the line. It now resolves the store's path, [but not the table's](mount-write-waits-for-unrelated-mount.md). `test_store_below_an_unmounted_file_system_takes_no_write` has both cases.
