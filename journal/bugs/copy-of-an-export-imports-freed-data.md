# The copy of an outdated export created files with freed data

The known remainder of [an earlier fix](import-of-a-forgotten-delivery.md).

**Symptom.** `cp` or `export | tee` gave an export a new mtime, and a killed export kept that of its last write. After the shards had forgotten a delivery, its import created a file with that location, with status 0.

**Cause.** The import took any mtime of an export's file for the time of its contents.

**Fix.** `export` sets fixed digits below the millisecond in the mtime that it gives its output. An import takes no other mtime as the date of an export, and treats the file as it treats a pipe. The lines are unchanged, so equal trees still give equal files.
A copy gets those digits by chance once in a million.

**Cost.** Once a shard has forgotten a delivery, an export is refused for new files if it came through `cp` without `-p`, `scp`, `gzip` or a file system with coarse times, or from 0.3.0. That includes a current export of another cluster.

**No fix is possible for a listing.** Take two histories in which a shard has delivered N locations with random 64-bit ids, and which differ only in whether the location L was among them. The input is the same line with L, in a file that was written just now.
The import must refuse it in one history, and accept it in the other, since it is the ordinary import of new data. So the cluster's state must tell the two apart for every L, which takes at least log2(1/p) bits for each location ever delivered, at a rate p of wrong refusals.
An import of a billion locations needs p below 10^-10, so that is 33 bits each, or 54 GB a day at 150,000 locations a second, for ever. The range of the freed ids of each server would be small, but refuses every random id, and every older object that is imported late.
An export that `jq` has rewritten is such a listing. Only the storage server knows whether the object exists.

**Tests.** `test_import_refuses_a_recent_copy_of_an_outdated_export`, `test_import_accepts_a_current_export_with_its_own_mtime`, and the expected failure `test_import_refuses_a_recent_copy_of_an_outdated_listing`.
