# fsspec wrote to the local disk below a store that was not mounted

**Found by** a model as tester, on the mount, and by reading in fsspec.

**Cause.** A writer created all missing directories, the store's root too. An overwrite thus replaced a readable file with an object that no other host has.

**Fix.** The root must exist if the opened file has objects, if this store has seen the root before, or if `/etc/fstab` puts it on a file system that is not mounted. The mount has the same rule.

**What remains.** Without such a line, a process whose first write is a new file still creates the root, as the manual's example requires, and its later overwrites then pass. Looking for any file with objects would refuse the second store of a cluster. A complete fix needs an identity of the store in the namespace.

**Tests.** Three tests of a missing store in `test_fsspec_writers.py`. `test_known_issues_fsspec.py` has what remains.
