# The garbage queue starts only when that is safe

## The problem

The queue assumes that each location has one owner, and 0.2.0 left that to the user. Model testers showed three results:

- A restore with the queue off copied trashed files. After `garbage enable`, the purge of the originals freed the data of the copies.
- With an imported hard link, `garbage enable`, `admin check`, `backup` and `--verify-only` all passed. The restore then failed, and named no path.
- A node that was down during the first `garbage enable` was replaced. A recovery from its disk saw no settings, and brought back a file whose data was freed.

The code had two searches for second owners, one in the restore and one in the recovery, and a warning that guessed from the paths in the trash.

## One search

`FindSharedLocations` takes any walk of files, so it serves a cluster and a backup file. The figures are computed for 4 billion files with three locations each.

| Option | Memory | Walks | Verdict |
| --- | --- | --- | --- |
| All owners in memory, as the restore had them | 288 GB | 1 | Unbounded |
| One slice of the hashes in each walk, as the recovery did | 1 GiB | 91 | The time is quadratic |
| A Bloom filter, and a second walk for its positives | 15 GB at 1% | 2 | Still grows with the namespace |
| An external sort of the exact locations | 96 MiB, and 67 MiB for the merge | 1, and 1 more for the paths | Chosen. It needs 144 GB of temporary disk |

Measured once, in a lightly optimized build on four shared cores, with one node, 7 million files and 21 million locations:

| Command | Time | Peak memory |
| --- | --- | --- |
| `backup`, for comparison | 1.5 s | 29 MiB |
| `admin check --skip-locations` | 0.8 s | 16 MiB |
| `garbage enable` | 3.9 s | 112 MiB |
| `admin check` with one shared location | 5.8 s | 113 MiB |

That extrapolates to about 40 minutes for 4 billion files, hence the two flags that skip the search. A sort on the shards would be faster, but needs an exchange of
locations between them. A flag for files that may share would be one condition in each of the two walks.

The first draft read both walks from one cut. A replica drops a cut after 60 s without a request, and a large merge takes longer, so each walk takes its own.

## Decisions

- **`admin check` names shared locations, and exits with 0.** They were first problems with exit status 1. That broke a script that uses the check as a barrier, and the manual
  reserves that status for damage of the cluster. The last line does not say `ok`.
- **A restore of shared files suspends the delivery.** Leaving the queue off would leak every object that is deleted meanwhile. Under a suspension, deleting a copy is safe, because
  the resumption removes the locations of existing files. Such a suspension can last for days, so a new shard inherits it.
- **`garbage enable` holds a suspension during its search.** A restore that only compares the settings at its start and end could run entirely between the search's cut and the change of the
  settings. Raising their version first would also show the search, but after two changes a restore cannot know the delay between them, and refuses older backups.
- **The first settings must reach every node.** The first version required that for each change from off to on, since a first `garbage disable` also stores settings. It refused
  an `enable` that was safe, in an earlier regression script. Now the first settings of any kind come with a suspension, which ends when every voter has them. A restore therefore
  completes while a node is down.
- **`restore --merge --to` no longer looks for moved files.** It cannot tell renamed originals from a renamed copy, and `garbage enable` now finds both.

One earlier regression script runs a cluster's first `garbage enable` while a node is cut off, and now stops at that refusal.

The warning about trashed copies, and both former searches, are deleted.
