# Each unpickled fsspec reader opened a client

**Found by** a model as tester: a worker's 509th reader failed with "Too many open files". Release 0.2.0 needed 7 descriptors for 2,000.

**Cause.** A reader's contents held the client, to follow a repair of the locations, and so the pickle did.

**Fix.** The pickle omits it, and the reader takes its file system's. The same mistake had a second form: with a store object in place of a URL, each pickle makes a file system of its own. Those now share one client
for each configuration and cluster.

**Test.** `test_unpickled_readers_share_a_client`.
