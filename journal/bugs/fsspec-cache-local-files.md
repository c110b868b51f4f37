# Failed writes through a cache dropped other writes, or were published

Found by a tester of the [wrappers' transactions](fsspec-wrapper-transactions.md), a model. The first four were regressions of that fix.

| Symptom | Cause | Fix |
|---|---|---|
| A failed append dropped the transaction's earlier appends | All writers of a path share one local file, which `discard` removed | A later writer takes a savepoint, which `discard` restores |
| Another thread's rollback removed a file from a `simplecache` transaction | The file, and its upload, joined that thread's transaction | Both use only a transaction of the committing thread |
| `filecache` served the bytes of a refused commit | The local file was committed before its upload | A failed commit removes all of its local files |
| A file still in its `with` block failed the transaction | The block was not tracked | It is tracked |
| A failed `contextlib.closing` or zip member, or an unclosed text file, replaced the file | `CacheFile.close` lacked the checks of `FileWriter` | It has them |
| An append dropped an uncommitted write (found while fixing these) | The cache downloaded the committed version | The append raises `EBUSY` |

**Test.** `tests/cluster/fsspec_adapter/test_fsspec_caches.py`. The first test of the refused commit wrote twice, and so passed without the fix.

**Cost.** Replacing a file a second time in a transaction copies its local file. Two open writers of one local file in a transaction raise
`EBUSY`. A text file that nobody closes is no longer uploaded.

[Staging files](fsspec-cache-shared-copy.md) have since replaced these fixes and their costs.
