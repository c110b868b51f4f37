# Review of the import's checks, feed cursors, overlapped transactions and the mount's staging entries

A model tested these changes on real nodes, and wrote none of them. All finds are in [the checks of an import](imports-without-the-admin-role.md).

## Finds

| Severity | As first built | Cause |
| --- | --- | --- |
| Lost data | A writer imported the location of a trashed file whose tree was an ancestor of its grant. The purge freed the data | Its listing of the trash omits such a tree |
| Lost data | Likewise with any role, after `mv D D.old` and `rm -r D.old` | The search covered only the input's common directory |
| Lost data | Likewise, if the tree was removed during the import | The search ran only before the first write |
| Lost data | Likewise, if any line of the input had a trash path | That line disabled the whole search |
| Regression | With one of six nodes upgraded, 18 of 20 imports of fresh locations by a writer created their files, and then failed with `permission_denied` | A new node answered the first request, and one of 0.2.0 the final check |
| Low | A writer's import of a current export is refused until the next sweep, after a collector has abandoned the staging entry of a published object | The location of a live, unshared file is then a candidate |
| Low | A writer's import of its existing shared file fails if another owner is deleted meanwhile | The final check counts each new candidate |
| Low, also in 0.2.0 | `import --update` of a trash path without a `version` updates the file, and then fails with an error about `/..` | It tries to create the parent directories |

The import now searches the whole trash, or that below a writer's grants, and a writer checks nothing below feature version 6. With that, the reproducers of the regression and of three losses passed, and so did the healthy imports below and an administrator's during a roll.
A second search after the last write now reports a removal during an import. The low finds stay. The new search takes a cut for each grant with a trashed tree, at about 20 a second: a one-line import took 0.1 s with one such grant, and 4.7 s with 101.

## What held

| Subject | Tried | Result |
| --- | --- | --- |
| Healthy imports | 120 imports, 40 at a time, for each role with and without a clone; grants on a missing path and on a file; repetitions after a clone, with the queue on and off; the command of 0.2.0; the replacement of a storage server with trashed files | None was refused. With a clone, the 120 took 6.0 s for a writer and 2.9 s for an administrator, against 1.0 and 1.3 s without |
| Imports under faults | 630 imports beside clones, splits, purges, restores of the trash, sweeps and node kills | None failed. Back-to-back imports of an administrator failed 155 of 172 sweeps, since each suspends the delivery |
| Shared files | Owners only in the trash; an owner that had moved to another shard before a full restart | The new files were marked, and no sweep freed their data |
| Disclosure | Only read: the restricted replies, the scan of shared files and the errors | No path outside the credential's grants |
| Feed cursors | A repeated `enable`, a stop and a kill of all nodes, new shards, a split, a merge, a backup's cursor, a drain, and `--accept-copy` of current copies | No cursor expired, and none skipped or repeated a change |
| Fragmented directories | Five runs of 60 to 70 s, with about 14,000 renames, of which 1,475 replaced a fragmented directory and 10,000 moved three directories among six contended paths. Beside them ran removals, restores, migrations, splits, merges, quota changes and exports, with kills, pauses, new nodes, or nodes that alternated with 0.2.0 | No unexpected error or wrong listing. The queue had exactly the removed locations, and `admin check` passed. Without 0.2.0, a replay of the feed gave the namespace's paths. The slowest call took 0.6 s, and 2.6 s in the mixed cluster |
| The mount's staging entries | About 200 killed mounts under writers that overwrote, appended and renamed, with and without `O_TMPFILE`, beside a collector with an age of 0 or 3 s; unknown outcomes with four templates of the store | Each acknowledged write was readable. In the end the store had exactly the objects of the files |
| [A new shard's recovery](new-shard-without-a-first-leader.md) | Only read | A write could be lost only if the map has missed the election and the answering voter that had the write was rolled back. The command needs `--accept-data-loss` |

Not tried: the loss of power under an object store, NFS, and the injected bugs against the narrowed checkers.

## Changed tests

| Test | Verdict |
| --- | --- |
| [The combination checkers](narrowed-checker-exemptions.md) | Stricter, with one exception: in `CheckPublishedFiles`, any concurrent `restore_trash` excuses a published orphaned copy, whatever its path. The former check had no such clause, but saw only successful clones. 40 seeds with clones passed |
| `RenameThatOnlyOneParticipantCommittedFollowsItsDestination` | As strict. It waits for the locks of both participants, which no longer come in a fixed order |
| `test_import_marks_files_while_the_queue_is_off_and_unused` | Stricter: no longer an expected failure |
| The expected failures for a writer's queued location and for a cursor of a lost history | Their replacements assert more: the refusal, and that an earlier cursor stays valid |
| `test_mirror_refuses_a_truncated_listing_of_another_program` | Deleted without a fix. No program could pass it, since its input equals a complete listing. Its replacement tests the documented remedy, which needs the queue and a delay |
