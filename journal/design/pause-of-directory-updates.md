# A pause of directory updates for quota changes and handovers

An update of a directory with partitions is a transaction. It raises their versions and cancels their handovers. A quota change needs an unchanged version for one round trip of the client, and a
handover for up to 250 ms. A steady loop of updates left neither any such interval.

| Option | Result |
| --- | --- |
| The barrier of `ConflictQueue` | Not built. It lasts only while a command waits for a lock, and both intervals begin after that. |
| Stamps that ignore the version, and updates that cancel no handover | Not built. It changes the apply, so it needs a feature version, and the version is what proves that no other shard had the quota. |
| Let the update's prepare wait | Not built. The update already holds a lock on its coordinator, which the import may need, and which blocks reads. |
| Refuse the prepare for a bounded time | Chosen. The coordinator aborts, holds nothing, and the client retries. |

The leader pauses updates and seals of the directory and its ancestors from a stamp's request to the apply of its change, and from the proposal of a hold to that of the decision. Each pause ends after
500 ms at the latest. It is not logged, so it works at every feature version. The merges after renames pause nothing, since they could starve the updates in turn.

Beside 16 updaters, `quota set` and `admin migrate` failed after 10 s before, and succeed now. Beside 8, a restriction began and ended within 1.2 s in 40 measurements; it took up to 4.0 s before.

What remains: each update restarts the exact sum. So under such a loop, `quota set` and `quota get` wait their 2 s and report an estimate. The cost for updates was not measured.
