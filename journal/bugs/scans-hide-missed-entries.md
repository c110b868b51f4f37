# Scans omitted or repeated entries, and reported success

**Found by** the caveats tester and the backup tester, both models.

| How it showed | Cause |
| --- | --- |
| With subdirectories renamed, `export` omitted up to 49,351 of 200,000 files and repeated others, and 78 of 90 `du` runs were wrong | A missing subdirectory was skipped. One that moved behind the cursor left no trace at all |
| `du --depth` printed a partial total after its root was renamed. `find --server` did the like in the trash | Each `not_found` counted as empty |
| 21 of 400 walks omitted entries when the root was renamed away and back | A range was skipped if the root existed at a later check |

**Fix.** The commands first walk the tree with a new filter that returns only directories, and record their ids and paths. The scan must
then meet each once, at the same path, and the command names every other. A library walk requests a missed range again after the root check,
and skips it only after 16 such rounds.

**Rejected.** Reporting only the skipped ranges misses the directory that moves behind the cursor. Listing the directories after the scan
cannot tell that one from a new directory, so any `mkdir` would fail an export. A cut needs the admin role and delays all writes. A log of
recent renames on each shard would be exact, but overflows during a long export. One retry after the root check fails if the root leaves twice.

**What remains.** The root would have to be away for 16 requests, and back for each of the 16 checks between them, to hide a range. A directory
that is renamed once in each pass can be missed by both. The manual states the second.

**Tests.** `test_scan_integrity.py`, and `ClientScanTest.WalkCompletesADirectoryAfterItsRootHasReturned`.

**Cost.** The shards visit each entry twice, which doubles the time of `du` and `find --server`. The commands hold about 150 bytes for each
directory. A subdirectory that has gone costs 32 small requests.
