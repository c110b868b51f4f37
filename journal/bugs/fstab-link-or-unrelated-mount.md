# The check of `/etc/fstab` misses a link in the mount, and can hang in fsspec (open)

**Found by** a model as tester.

**Symptoms.**

- `/etc/fstab` names the store's unmounted file system through a symbolic link that the store's path lacks. The mount confirms a new file, whose object is on the local disk.
- fsspec's first write to a server's directory hangs while an unrelated file system of `/etc/fstab` does not answer.

**Cause.** fsspec resolves the links of every mount point in the table. The mount resolves none, [since that made it hang](mount-write-waits-for-unrelated-mount.md).

**Why it is open.** Only resolving a line's path shows whether the line is related to the store, and that call is the one that can hang. These rules were considered, and none was built:

| Rule | Fault |
| --- | --- |
| Resolve only the lines that `/proc/self/mounts` lacks | It still hangs on a line below a file system that does not answer, which is the case of the mount's test |
| Resolve by component, and enter no mounted file system outside the store's path | It misses a link on such a file system, which fsspec finds today. So it trades a hang for a loss |
| Resolve in a thread, with a timeout | After the timeout, it must refuse a valid write or risk the loss |

Write canonical paths in `/etc/fstab`.

**Tests.** Expected failures: `test_unmounted_store_that_fstab_names_by_a_link_takes_no_write`, `test_first_write_does_not_access_an_unrelated_mount_point`.
