# An unpickled file system wrote to another cluster

Found by a tester of the fixes, a model.

**Symptom.** While its own cluster was down, a worker's file system took a second cluster with the same credentials that answered
at one seed.

**Cause.** fsspec pickles only the constructor's arguments. A client that was unpickled and not yet used also lost its cluster in
a second pickle or a fork.

**Fix.** The pickle has the cluster, as that of a client does. A cached instance that already has a cluster keeps it.

**Test.** `test_unpickled_file_system_keeps_its_cluster`.

**Cost.** The first unpickling in a process opens its client twice.
