# A rule in the servers for removals with the queue off

**Problem.** The backlog has an entry of the location L, a file has L too, and the file is removed with the queue off. The verification then finds no holder. The search of `garbage disable` covers only the files of its own cut.

**Why no rule in the servers is complete.** The manual of 0.3.0 promises that a disabled queue queues nothing, never blocks a delete, and still delivers its backlog. Take a shard that removes N files with the queue off, while the shard with the backlog does not answer.
Afterwards the backlog must lose exactly the entries of those N locations. Any of them can be in it, so the first shard must keep something for each removal, without a bound, or must have a copy of every other shard's backlog.
A filter of fixed size fills up, and then leaks the whole backlog. Operators disable the queue when the collector is gone and memory is short, which is the case in which that list never ends.

So we asked where the freed data can do harm. No file has L any more. An import compares its input with the deliveries. Only a restore brings the file back unchecked.

| Option | Result |
| --- | --- |
| Keep the releases as holders, and let verifications of the whole backlog consume them | Not built. It is unbounded while a shard is down, and scans the whole backlog for each batch of removals |
| Restart the delay at each disable, and delete the search | Not built. It covers each backup that was taken with the queue on. But it frees data that the search keeps today, and postpones the backlog by a delay, a day in the manual's example, on the nodes that it has filled |
| The same only after a failed search | Not built, for the second reason |
| Run the search as a verification that delivers nothing | Not built. It removes the failure on full nodes, but has the same window as the search, and gives `verified_end` a second meaning |
| **A backup with the queue off searches its own cut** | Built: [the fix](../bugs/backup-with-the-queue-off.md). No restore of such a backup creates a file that an entry of its backlog has freed |
| **A leader lets writes wait for the search's cut** | Built: [the fix](../bugs/disable-fails-on-full-nodes.md) |

A search before or after the backup's cut would miss a file that is created or removed in between, so it reads that same cut.
