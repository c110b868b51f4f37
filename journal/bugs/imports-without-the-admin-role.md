# Imports without the admin role, and the cost of the guard

## The problem

[The guard of an import](import-of-queued-locations.md) needed the admin role. With only a write grant, an outdated input created files whose locations were queued, and did not mark those that [a clone shared](imports-beside-shared-files.md).
With the queue off and unused, an administrator's import marked nothing either. And each guarded import scanned the whole namespace, at a cost that nobody had measured.

Reading the code found a third loss, for both roles: `rm -r D`, and then an import of an earlier export of `D`. The import exited with 0, and a day later the purge of the trash freed the data of the live files.

## Queued locations

| Option | Verdict |
| --- | --- |
| Refuse each such import while the queue is on | No. Programs of 0.2.0 import fresh locations with a write grant |
| Let a writer suspend the delivery | No. One killed import of one team would stop all collectors |
| Send the input's locations to the shards | No. The queue has no index and a request has 64 KiB, so each 5,000 locations would cost a pass over the backlog |
| Mark each imported file as shared | No. Clients of 0.2.0 could not delete it, and its data would wait for a sweep |
| **Let a writer read hashes of the released locations, and refuse on a match** | Chosen. The cost is the input plus the backlog |

The reader follows a location's own order: shared files, candidates, queue, acknowledged. So it misses none that moves meanwhile. A location can still be released after that check and before its line. The import cannot prevent
that, so it reads what was released since its start, and fails if one of its files has such a location.

A first version restricted each garbage request of a writer by itself. Then `garbage status` and the first steps of `restore` succeeded for a writer, and saw no suspensions. Now the request must ask for the restricted form.

It also checked as soon as one node answered. During a roll, its last check then reached a node of 0.2.0, and 18 of 20 correct imports failed after their writes. A writer now checks only from feature version 6 on.

## Shared files

A writer cannot walk other teams' trees, and the pages of a walk have paths. So a new request scans a cut in key order, and returns only hashes. Its position is a directory key and a name hash that is rounded down.
A scan of the live tree was rejected: a rename or a migration can move a file behind the position.

A count of shared files would need each migrated leaf decoded, which `PutBatch` avoids. But the question is only whether the *cluster* has any. So a shard sets a flag at its first write of a shared file, and never clears it.
A recovered shard may have lost that write, and always reports the flag. It starts the guard with the queue off, and without it no import or restore scans for shared files.

If the queue was never enabled and all shards with the flag are down, the import has no guard. Waiting for every shard would stop the imports of all clusters that have no clones. It was a known issue, until we [accepted that cost](import-misses-a-shared-file-on-a-down-shard.md).

## The trash

The first version walked the trashed trees that overlap the common directory of the input's files, which needs no cut. A tester, a model, found three ways past it: a tree that was renamed before its removal, a removed ancestor of
a writer's grant, which `trash ls` hides from it, and one line with a trash path, which turned the search off.

An import now scans the trash of a cut, with the Bloom filter of its locations: all of it with the admin role, and otherwise what was below the credential's grants. It skips the cut if it sees no trashed tree, and no ancestor can hide one.
It repeats the scan after its last write, and fails if a live file of the input then has a location of a trashed one. A file that was moved out of a writer's grants and then removed stays unseen. Hashes of all trashed files would need a scan that follows directories without revealing them, and were not built.
A review, a model's, found two more gaps, both from shortcuts. An import that stopped at a bad line skipped the second scan, and a grant with a hidden ancestor was scanned only if it overlapped the input's paths.
Both shortcuts are deleted, so a writer with a grant below the top level always pays for the cuts. A killed import still makes no second scan.
A search for all second owners was rejected for its cost, which is that of the column "before" below. The measurement had an empty trash.

## Measurement

Seconds for an import of fresh locations: the range of three alternating runs. Three nodes and the command shared three cores of a busy host. The namespace grew from 11 to 32 million entries, in the order of the rows.

| Cluster | Lines | Admin role, before | Admin role | Write grant |
| --- | --- | --- | --- | --- |
| Queue off | 10 | 0.04–0.05 | 0.04–0.05 | 0.03–0.06 |
| | 600,000 | 3.1–3.3 | 2.8–3.3 | 3.3–4.1 |
| Queue on | 10 | 0.30–0.41 | 0.05–0.07 | 0.03–0.06 |
| | 600,000 | 5.4–5.9 | 3.0–3.6 | 3.0–4.0 |
| With a backlog of a million | 10 | 0.70–1.09 | 0.24–0.32 | 0.13–0.19 |
| | 600,000 | 6.1–7.2 | 3.7–4.2 | 4.0–4.3 |
| And a clone of 200,000 files | 10 | 0.87–1.57 | 0.59–0.88 | 0.53–0.59 |
| | 600,000 | 12.4–16.5 | 5.4–6.7 | 4.8–6.8 |

Above 524,288 locations an input has no Bloom filter, so the former guard transferred every file of the cluster. Now the shards send only shared files. The scan itself remains for clusters with clones, and grows with the largest shard.

## What cannot be fixed

- **A forgotten delivery.** An input has no age, and object ids have no order. To refuse each freed location, the cluster would have to keep all of them for ever, which no bound on memory permits.
- **A listing that another program has truncated at the end of a line.** Its bytes are those of the complete listing of a smaller tree: the expected failure and an ordinary test sent the same input, and expected opposite results. It is now in the fault model.

| Rejected for the mirror | Why |
| --- | --- |
| Remove nothing without `--expected-count` | The plain command is the documented interface. A count from the same file proves nothing |
| Move the removed files to the trash | The garbage delay already is the time for which a removal can be undone. The corrected run would make each trashed file a second owner |
| Refuse if all removals sort after the last line | A deleted last directory looks the same, and `find` does not sort |
| Refuse a size that is a multiple of 4,096 | It would refuse one correct input in 4,096, and miss each writer that flushes whole lines |

**Tests.** `test_import_without_admin_role.py`, `test_import_marks_files_while_the_queue_is_off_and_unused` and `test_complete_listing_undoes_a_truncated_one_within_the_garbage_delay`.
