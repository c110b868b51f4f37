# File contents in the fsspec file system

## Problem

The file system could list but not open, so neither a data loader nor pyarrow could use a `ridgeway://` path. The servers must still store no
file data.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| The store's interface | `write(bytes) -> location` for each chunk: 1,024 locations limit the file's size, and a writer buffers a whole chunk | A stream into one object |
| Several locations | The service does not say whether they are chunks or replicas | The first `size` bytes of their concatenation, which is right for both. Missing bytes are an error |
| Order of a write | The entry first, which shows a file without data after a crash | The object, synced, and then one `create`. A crash between them leaves an unused object |
| Freeing | The file system deletes what it replaces. That breaks open readers, the trash and backups | Only the garbage queue's consumer frees. A writer deletes only an object that no entry can have, so not after `outcome_unknown` |
| `copy` | Share the locations. The queue would free them when either file is deleted | Copy the bytes |
| Object ids | 63 random bits alone: among 4 billion, two are equal with a probability of 0.6 | Random, with a test that the object does not exist |

## Findings

- Debian 12 has no pyarrow, and its fsspec predates the abstract test suite. `scripts/test-python-libraries` takes both from conda-forge.
- No client could be opened in that environment. Conda's libstdc++ refuses `std::random_device("getentropy")`, so the event loop now calls
  `getentropy` itself.
- fsspec's buffered file publishes a partial file when its `with` block raises. The writer here is its own class, and discards it.
- A review found that a forked child deleted the object of its parent's open file when it exited. A writer now acts only in its own process.
- The store was tested on local directories and `memory://`, and not on a network service. Throughput was not measured.
