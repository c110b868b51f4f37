# Plain use took nodes above their memory limit

Found by the overload tester, a model.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| 1.5M subdirectories took an idle leader from 62 to 294 of 256 MiB | The walk that measures a partition kept each directory's name, and stacked all siblings | It reads in slices, and keeps only the ancestors of samples and of pending directories. The trash's walk is sliced too | None |
| A restart took 448 of 256 MiB | A removal logs almost nothing, so the snapshots kept trees that were long gone | A snapshot is due once the state has shrunk by an eighth and by 4 MiB | More snapshots after removals |
| Renames to longer names reached 257 of 128 MiB | Only renames between shards checked the budget | A new flag of the write batch refuses them once the reserve is used | Such a rename can get `no_space` |
| A full node returned from a pause of 8 s with 140 of 128 MiB | Its report expired after 1 s, and catching up has no check | The report of a full node lasts 30 s | Its shards refuse creates that much longer |

## Tests

`tests/simulation/scenarios/memory_limit_test.cc` and `tests/cluster/test_wide_directory_memory.py`.

The tester's script for the restart removes its trees to the trash, and waits for a purge by size, which no longer happens. With permanent
removals it peaks at 195 of 256 MiB.

## What stays open

`tests/simulation/scenarios/known_issues_memory_test.cc` shows each. No fix was tried for the last two.

- A node that is nearly full, but not full, when it pauses can still be outgrown. Keeping every silent node's budget would let one dead node stop creates.
- Random updates duplicate the pages that a snapshot pins. They can copy most of a tree between two samples, so a signal to the leaders would come too late.
- Long route prefixes are stored in full, in each copy of the cluster map.
