# The garbage queue

## Problem

Nobody could learn reliably which objects to free. `remove_tree` returns no locations, a delete that times out loses them, and a
mark-and-sweep with `walk` missed live objects in 6 of 9 tries.

## Where the locations are stored

| Option | Finding |
| --- | --- |
| A deque beside the entry tree | Not built. It needs its own copy-on-write image, snapshot block, digest, compaction and memory account |
| Keep the deleted entries, under a hidden directory | Not built. An update has no entry to keep, and names and attributes double the size |
| **Runs of locations as records in the entry tree** | Chosen. It gets all five from the tree, and its pages come from the arenas that deletes free |

The memory of 300,000 random locations, in bytes for each:

| Locations of a file | As files | In records of 64 | In records of 1,024 |
| --- | --- | --- | --- |
| 1 | 24.6 | 11.7 | 9.4 |
| 3 | 14.3 | 11.7 | 9.4 |
| 100 | 10.2 | 11.7 | 9.4 |
| 1,024 | 9.35 | 11.7 | 9.4 |

I guessed that 64 would be enough. But with it, deleting large files on a full node would have added a quarter to their memory.

A mistake: the first version used the directory keys "below `kRootId`", in the belief that the root's id is 65,537. It is 1. An assertion
stopped the first simulated run with the queue on, and the version had already been shared, tested only with the queue off. The records now use ids of shard 0.

## What releases a location

Unreachable entries were of two kinds, migrated and removed. "Removed" also covered the source's copy of a renamed directory, the staged
entries of an aborted rename, and the destination's copy of a tree that is removed during its migration. So there is a third kind, released,
and only a removal on the owning shard makes it. The kind is chosen in the removal's log entry, so enabling the queue does not release a tree
whose data its remover has freed already.

## Settings

They are in each shard's log, and not in the controller's: apply needs them, and a recovery must suspend the delivery without a controller. A new
shard gets them with its first partition, as it gets the id base. The cost is that `enable` needs all shards.

## Delivery

| Option for parallel readers | Finding |
| --- | --- |
| Always return the head | All readers get the same batch |
| A lease for each batch | Needs a timer, and a read returns nothing while a dead reader holds the rest |
| **A cursor in the leader's memory that wraps around** | Chosen. Eight readers of a backlog of 3M got 0.1 to 0.4% duplicates. On a nearly empty queue readers do duplicate each other, but then they are idle |

A read first logs the new *deliverable end*, and waits until every voter has that entry. Waiting only for the delete's entry would save one commit. But the logged end
tells a restore, and any survivor of a lost majority, exactly what may have been freed. A backup records each queue's next sequence number, and a restore
is safe if no deliverable end has passed it. So that promise needs no clock. The age is checked too, because a lost cluster cannot be asked.

The delay counts from timestamps that the leader logs, 64 in each delay. A resolve or a reclamation step carries no time, so a time for each location was not available.

## Measurements

Six nodes on a shared host of 32 cores with a load average of 35 to 50, one Python process, 1M files with three locations in six fragments. Three runs, in thousands a second:

| Work | Runs |
| --- | --- |
| Read and acknowledge, `limit=50000` | 3,043; 3,638; 3,548 |
| The same with `limit=1000` | 232; 434; 456 |
| Eight readers with `limit=1000` | 2,537; 1,200; 1,288 |
| From `remove_tree` until all its locations are acknowledged | 3,701; 1,742; 1,631 |
| `create_many` | 94; 190; 235 |
| `update_many` with `if_version`, queue on | 220; 189; 241 |
| `import --update` with versions, queue on | 539; 267; 296 |

A small batch is bound by the commit of its acknowledgement. With the queue off, a delete, an update and a replacing rename test one flag, and a leader tests
another after each log entry; that cost was not measured.

## Checks

- 3,000 simulated seeds, two thirds with collectors and all with the trash, had no leak and no early or second release. Each of the nine injected bugs fails a scenario
  test. The four of them that release a copy or leak in a transaction were also run against the seeds, and each failed one of the first 14.
- The first receipts were a protobuf map. Its random order made one seed give different runs.
- Five real nodes started on killed data directories of 0d4e733, and had the same 24,604 entries. In 40 s with 6 kills and 83 migrations, splits and merges,
  clients stored 490,088 locations. None leaked, and no live one was delivered.
- With a limit of 256 MiB and no collector, creates failed at a backlog of 17.4M locations, and no delete did. After the drain, a node had 34 MiB and accepted creates.
