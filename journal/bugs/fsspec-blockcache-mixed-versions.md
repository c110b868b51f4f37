# One `blockcache` reader returned the bytes of two versions

**Found by** a model as tester.

**Symptom.** A file was replaced during a read, or after an earlier reader had read its header. The reader returned 5 MiB of the first version, and 25 MiB of the second.

**Cause.** All readers of a path share one sparse file, whatever their versions are. fsspec 2026.9 also fetches the missing blocks by path, and not through the open reader.

**Fix.** `blockcache` returns Ridgeway's own reader, whose blocks are in a private, unlinked file in `cache_storage`. This also makes its `compression` work, and `blockcache` over a `DirFileSystem` with fsspec 2022.11.

**Cost.** No block outlives its reader. Each `open` needs the cluster, and each reader fetches from the store again. `filecache` and `simplecache` still keep their copies.
In one run on a busy machine with a local store, two repeated reads of 30 MiB took 85 and 63 ms and fetched 30 MiB each. Before, they took 36 and 15 ms and fetched nothing.

**What the fix broke.** A model as tester found that a reader and its cache formed a reference cycle. pyarrow does not close its readers, so 16 reads of a 16 MiB file filled 256 MiB of storage, and the process got `SIGBUS`.
The cache now refers only to the contents (`test_unclosed_reader_frees_its_blocks_without_the_cyclic_collector`). Each reader still needs a writable `cache_storage` with free space, which a complete copy did not.

**Not chosen.**

- Ridgeway's reader with its default read-ahead fetches a block of 5 MiB after each distant seek, also if it has fetched that block before.
- A shared sparse file for each version needs its own records and its own eviction, since fsspec has one record for each path, and merges the block sets of all processes.
- Complete copies of earlier releases cannot be served, because they may have [zeros](fsspec-blockcache-zeros.md) or mixed versions. `clear_cache` removes them.

**Tests.** `test_reader_keeps_its_version`, `test_readers_of_two_versions_share_no_block`. Without the fix, the second one fails with both versions of fsspec.
