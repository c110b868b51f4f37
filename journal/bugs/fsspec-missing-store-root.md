# fsspec wrote to the local disk below a store that was not mounted

**Found by** a model as tester, on the mount, and by reading in fsspec.

**Cause.** A writer created all missing directories, the store's root too. An overwrite thus replaced a readable file with an object that no other host has.

**Fix.** The root must exist if the opened file has objects, or if this store has seen the root before.

**What remains.** A process whose first write is a new file still creates the root, as the manual's example requires, and its later overwrites then pass. Looking for any file with objects would refuse the second store of a cluster. A complete fix needs an identity of the store in the namespace.

**Tests.** `test_missing_store_takes_no_write_of_a_file_with_objects` and `test_store_that_has_disappeared_is_not_created_again`. `test_known_issues_fsspec.py` has what remains.
