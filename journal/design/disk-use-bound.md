# The bound on disk use

**The problem.** In a soak of 15 minutes, 16 nodes were still adding 40 MiB a minute, and the manual stated no bound.

**No change was needed.** Each commit takes a block of 4 KiB, so under light load the log is mostly padding. The node starts to pack its segments only at 256 MiB, and that soak had just reached this size.
[The manual](../../docs/resources.md#disk-space) now adds up the limits that the code enforces. The sum is calculated; the run below stayed far from its term of 1 GiB.

Three nodes ran `peak` at 3,000 operations/s for 61 minutes, with no failed request. The namespace grew from 320,000 to 432,000 entries, or from 16 to 29 MiB on each node.

| Minute | 0 | 2 | 4 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The largest data directory, MiB | 45 | 160 | 279 | 313 | 327 | 311 | 313 | 317 | 320 |

The maximum of the samples, two minutes apart, was 332 MiB. No test covers the sum.

**At a constant count.** That run had 190 writes a second, and a namespace that grew. `bench/steady_writes.py` made 47 million writes in 79 minutes on a million entries: creates, updates, renames, deletes and removals of trees, with a collector
and a new client for each 10,000 writes. From the fifth minute on, the disk use was 221 to 350 MiB, and the resident size 106 to 110 MiB. Open files and threads were constant. The one suspect was the number of memory mappings, which rose from
205 to 219 in 23 minutes, and then stayed within 220. So nothing needed a change. A stalled follower and an upgrade were not part of the run.
