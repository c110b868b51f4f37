# Each unpickled file system leaked a client

Found by the client tester, a model.

**Symptom.** A pool's worker ran out of descriptors at task 669.

**Cause.** fsspec's instance cache is keyed by the `repr` of the arguments, which has a store object's address, and never evicts.

**Fix.** A file system with a store object unpickles outside the cache.

**Test.** `test_unpickled_file_systems_release_their_descriptors`.

**Cost.** None: each such copy already opened its own client.

**Store objects in a task's options** still leaked, as a second client tester, a model, found. The cache now keeps 16 instances
with other store objects. A `repr` from the store's arguments would have let two subclass instances with different state share a
file system. Test: `test_store_objects_do_not_accumulate_clients`.
