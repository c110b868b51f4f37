# Review of mirroring, seals, disk repair and changed tests

A model that wrote none of these changes tested the programs of 422a8de4. Later commits may have fixed the open cases.

## Losses that were reproduced

| Case | Cause | Suggested rule |
| --- | --- | --- |
| With the queue on, a short input makes `import --mirror` remove files. A second run with the complete input restores them and exits with 0, but their locations stay queued and are delivered. The same follows `rm -r`, a mirror and a purge, or a rename out of the mirrored tree | The command guards the locations that it releases, and not those that it creates | Run it under a restore's suspension and searches, or refuse it while a queue may deliver |
| A mirror fails at a sealed tree after it has created a second owner. A mirror from an input of paths alone removes that owner, which frees the sealed file's data | The same | The same |
| An administrator's import of `locations` `[]` empties a sealed file and frees its data. The seal's id stays | The client repeats each refused update of the locations as a relocation | A relocation needs a version and at least one location |
| A killed export that passes through `jq -c` lets a mirror remove 40,502 of 60,007 entries. The direct output was refused in 24 of 24 runs | A line filter drops the unfinished last object | Count the removals first, and refuse a large share without an explicit limit; use the trash |
| The `export` of 0.2.0 omits layouts and link targets, and exits with 0. A mirror of its output removes them | Only its lookups and backups are refused | Refuse such a listing too |
| A paused restore whose suspension was taken over created 3,328 files whose data was delivered. It exits with 1 | It checks the suspension only before a batch | Remove the last batch's files after a lapse |

## What held

- 107 seals under writers, renames, trash restores, 152 migrations, splits and merges, quota changes and killed nodes: no sealed tree changed. Nor did one through nine commands of 0.2.0, or `restore --merge`.
- Four recoveries that lost the time of a seal left no changed tree sealed. In one, the seal itself was lost, and the report listed only the directory above it, without `unsealed`.
- Damaged logs under that workload, also beside nodes of 0.2.0 and during the raise: 25 comparisons, and no replica was quarantined.
- Calls between shards succeeded at once after full restarts, an emptied disk and a recovery.
- Killed mirrors that permute 8,000 locations, with killed nodes, queued nothing. Five rounds of three concurrent restores with kills freed no live location.
- Attributes survived `export` with each mode of `import`, both forms of backup, and the trash.

By reading only: one differing digest suffices for a quarantine. If the third replica is down or runs 0.2.0, a healthy replica that compares itself with a corrupt one stops serving, and the corrupt one continues.

## Changed tests

| Test | Verdict |
| --- | --- |
| `tests/cluster/disaster.py` | Stricter: a timeout of 5 s instead of 60 s, and only the exit statuses 0 and 1 |
| `tests/upgrade/lifecycle_client.py` and its users | The rolling upgrade is as strict. The test under faults now accepts a final `unavailable` while nodes of 0.2.0 run, which is their behavior at a full quota. It accepts more than that needs: any operation, any number, from either release |
| `checkers/quota_limits.cc` | Stricter: the exemption for migrations is gone, and a timeout counts as a refusal while a restriction is unconfirmed. Like the former one, it misses a needless delay that ends in success |
| `checkers/recovery_report.cc` | Unchanged, and it still checks what the report promises. The report's time is 2 s earlier, so a file that is lost in those 2 s needs no finding. The recorded time is still checked to 100 ms in `recovery_last_copy_test.cc` |
| fsspec: full quota, narrow grant | Stricter |
| fsspec: failed `tarfile` block | Accepted: a local file system stores the partial archive too, and the test now checks the trash copy |
| fsspec: terminated worker | **Weaker.** The expected failure was right, because a local file system keeps flushed bytes. The test now asserts the loss, and the known issue was removed |
| `test_replaced_attempt_stops_once_data_is_freed` | **Weaker.** The former assertion was right, although it sampled one file. The test now accepts 4,096 files without data, which needs a known issue |
