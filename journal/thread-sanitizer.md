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
early line after 10 s, although later lines succeeded. So newer writes can starve an older one on a saturated shard, which we have not traced.
