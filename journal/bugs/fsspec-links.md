# fsspec resolved links in each method, and some methods forgot

**Found by** a model as tester, which compared datasets with links on Ridgeway and on a local disk.

| Symptom | Cause |
| --- | --- |
| `rm` of a dangling link named `*.tar` deleted all 20 such files | The test for a pattern followed the link |
| A writer that was opened during an outage replaced a link, and dropped the mode | Its resolution took every `OSError` for a missing path |
| pandas returned 1,000 of 2,000 rows, and a linked file had the size 0 | No listing read a target, and pyarrow skips the type `other` |
| A transaction read its own file's former contents | Writers were keyed by the resolved path, and searched by the caller's |
| `fsspec.open`, `put` and `touch` failed below a link | `makedirs` and `update` followed none |
| `sizes` of 20,000 paths below a link took 10 s | Seven sequential lookups for each path |
| `resolve_path` of a loop took 39,401 lookups, and 6 s with a timeout of 0.5 s | It found the same link anew 40 times, and only each lookup had a deadline |
| A write through `r -> missing/../r` raised `RecursionError` | Python had a second resolver for missing paths |

**Fix.** [One resolver](../design/link-resolution.md) returns the path without links and its entry, and only `not_found` gives no entry. Each method calls it first.

**Tests.** `test_fsspec_link_model.py` and `test_fsspec_link_resolution.py`.
