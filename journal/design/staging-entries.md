# Staging entries

A writer fills a new object, and then gives it to a file with one write. The first design kept the bytes in `.staging/ID` and renamed them just before that write. It still leaked an object if the writer
died or got no reply during the publication, if it died in an fsspec transaction, and always with a remote store. And every killed writer left its bytes until somebody ran `find -delete`.

The difficulty is not to find such an object, but to know that no file has it or will get it. The write may have been applied, and the file renamed since.

| Option | Result |
| --- | --- |
| A staging entry in the namespace, renamed over the file | The rename changes the id, cannot be conditional on the destination, and cannot append. The entry needs a grant and quota, shows in listings, and triples the writes of a checkpoint, with a cross-shard transaction in each fragmented directory |
| A staging entry that a new kind of update consumes | Sound without a clock, but it has the same costs, and a new transaction that recovery, quotas and the change feed must all know |
| The new location as a surplus item in the file's own list | A program that reads locations as copies would get wrong bytes, and fsspec has no entry before the close |
| The entry names the path, and the collector raises that file's version | It stops a late update, but not a create, and says nothing about a renamed file |
| The writer locks its entry | A suspended process keeps the lock, but a suspended NFS client does not, and S3 has none |
| **An entry in the store, and the sweep decides** | Chosen. The service needs nothing new, and a write costs it nothing |

The writer creates `CLUSTER-SERVER-OBJECT.pending` before the object is at its location. It checks the entry before the publication, and removes it afterwards. The collector replaces an old entry with
`.abandoned`, waits again so that a request in flight has expired, and then creates and deletes a shared file with that location. That makes it a candidate of the sweep, which compares it with a cut of all files.
It goes through the garbage delay, so a backup that has the file stays restorable.

**No confirmed write depends on a clock.** `close` succeeds only if the entry still existed after the publication. The candidate, and so the sweep's cut, then comes later, and sees the file.
A clock bounds one thing: a writer that is suspended between its check and its request, for the whole second wait, publishes an object that may be freed. Its `close` fails, and the former contents are in the garbage queue.

The cluster's id is in the name because two clusters may share a store. The other cluster's sweep would find no owner for a published object.

## Unnamed files

With `O_TMPFILE` the kernel frees the bytes of a killed writer, which covers nearly all kills without a collector. NFS lacks it, so the named file stays as the second way. Linking a file changes its inode,
so the sync now follows the link. That would put the slowest step into the window that needs a sweep, so the data is written out first.

## Costs

A local store creates and removes one empty file for each object. A remote store takes four more requests for each.
