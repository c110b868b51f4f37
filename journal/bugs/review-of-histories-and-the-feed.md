# Review of client histories, the change feed and datagram bundles

A model tested these changes on real nodes, and wrote none of them. It found no lost write and no refusal of healthy use. Both finds need an accepted *older* copy of all disks, which already loses the later writes.

## Open

**A cursor from the lost history skips changes.** The copy issues the feed's sequence numbers again. After 10 lost creates and 15 new ones, a cursor from before the rollback returned only the last 5, and no error.
A recovery avoids that, since `ChangeBuffer::ExpireCursors` moves the sequence. `--accept-copy` cannot do the same: it runs on one stopped node, and must keep the cursors of a move with current copies.
A possible rule: a position also names the term of its last record, and a replica expires a cursor whose term differs. `test_accepted_older_copy_expires_a_later_cursor` is an expected failure.

**A running client needs a seed to leave the lost history.** With its only seed down, the two other nodes refused it for both lookups of 10 s, and its error named all three as "not answering". Clients with a running seed
took at most 0.21 s. The refusal is the [intended rule](client-reaches-a-fork.md), since those nodes look like a fork; the message was misleading, and now names the refusal (`ErrorOfAClientWithoutARunningSeedNamesTheRefusal`).

## What held

| Subject | Tried | Result |
| --- | --- | --- |
| Long-lived clients | `recover-shard` of one shard's majority and of all groups, with a lagging survivor, and with only lost nodes as seeds; `--accept-copy`; full restarts; each node emptied in turn | No error. The slowest call took 0.21 s |
| Rollback | 0.2.0 to this build and back under a hold, then to feature version 6, with a new client after each failure domain | No error |
| Replica creation | After a recovery of the controller from a lagging survivor; with 10% packet loss; with no UDP to the new node | Rebuilt in 0.2 s, 1.4 s and 6.4 s. The last includes a wait of up to 5 s for `cluster start` |
| Change feed | A following and a lagging reader across rolling SIGTERM and SIGKILL restarts, splits, migrations and renames between shards, with limits of 1, 7 and 1,000 | In 4 runs of 6,285 to 8,562 changes, the follower got each once, and the lagging reader got the same count |
| | Growth from 1 to 5 nodes after the cursor; a full restart; a new cursor after a recovery; `disable`; damaged cursors and invalid arguments | As documented |
| Bundles | MTU 1500, with 1% and 10% loss, and with large UDP datagrams dropped | No failed call, and equal replicas |
| Graceful stop | 1.5 million files, 168 MB in a node's directory | 1.8 s for one node, 1.3 s for the others |
| The restore's fence | A restore of 200,000 files, paused across a full restart, two new shards, a migration and a split, and then a kill of a node | It completed, left no suspension, and freed no live object |

## A wrong guess

At MTU 1500 without loss, this build at first completed 10 to 42% fewer rounds of a create and a rename than 0.2.0, in three pairs of runs on a busy host. With the data on tmpfs it completed 10 to 20% more, in three pairs.
So the difference was probably the shared disk. The runs with loss used that disk, and cannot rank the two builds: at 10%, both had a 99th percentile between 0.5 and 4 s.

## Not tried

Partitions between pairs of nodes during a rebuild, reordered or duplicated fragments, a real fork, `watch_directory`, and a stop with gigabytes on a slow disk.
