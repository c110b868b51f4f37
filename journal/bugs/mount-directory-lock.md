# The `flock` of a directory can have two holders

**Found by.** A model as tester.

**Symptom.** After another client had renamed the directory or an ancestor, a second process of the mount got the lock under the new path.

**Cause.** The kernel does not pass a directory's locks to the mount. It keeps them in the inode, and a directory has one inode for each path.

**Failed attempt.** A lookup moved an open directory's node of the same id to the new path, as it does for files. The second lock was then refused. But a request does not say which name it has used, and the kernel caches the former one.
Beside such a lookup, 12 of 300 calls of `mkdir` by the former path, which another directory had taken, created their directory in the renamed tree. Without the change, none did. That is worse than the bug, so it was reverted.

**Still open.** Lock a file in the directory instead. `test_lock_of_a_directory_outlives_another_hosts_rename` is expected to fail.
