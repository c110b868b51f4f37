# The threaded code under ThreadSanitizer

We built e85cc5a with `-fsanitize=thread`, and ran the 444 unit tests of the runtime, the storage, the node, the client and the command line. With
the sanitizer's library preloaded into Python, we also ran 167 cluster tests of the Python clients, fsspec, import, backups, garbage, quotas and
membership. No run found a real data race.

| Report | Judgement |
| --- | --- |
| About 120 races in `PageHeap` | False. `HasOtherCopy` synchronizes with a fence, which the sanitizer does not model. With a copy of the shared pointer in its place, a second run had none |
| `ForkGuard` read-locks a write-locked mutex | False. A forked child initializes that lock again |
| A thread's local storage is freed after its last write | False. The C library synchronizes that without the sanitizer |

Five cluster tests failed. In three, `bash` crashed under the preloaded library. In two, an import into the much slower nodes timed out on an
early line after 10 s, although later lines succeeded. So newer writes can starve an older one on a saturated shard.

## A second run

On d24d5c9d, the 487 unit tests of those components had no report. 113 cluster tests with sanitized nodes and commands gave the reports of `PageHeap` and
`ForkGuard` again. With the fence replaced, the 12 tests of backups, garbage and `verify` that were repeated had none. One report was new and is false: `ForkGuard` nests
its read lock inside another mutex, which cannot deadlock because readers are preferred.

Seven cluster tests failed. Three were [the import's timeouts](../bugs/import-starves-its-own-lines.md). Three needed the library of the silent name server, which that build
lacked. The checkpoint example failed twice on the loaded host, untraced, and then passed alone.
