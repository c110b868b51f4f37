# Independent check before release 0.3.0

A model that wrote none of the system extended [the independent check](independent-check.md) from the requirements and the manual. It read `src/` only to find
counters for the request path, and to [review changed tests](review-of-changed-tests-before-0.3.0.md). [The manual](../../docs/verify.md#the-independent-check) has the commands.

## The problem

The 52 earlier checks knew no feature after 0.2.0, and ran one release with three replicas. Their few Python clients are too slow to make a node batch, so the I/O thread
never ran under faults. Both earlier scenarios are unchanged: no limit, timing or workload moved. Four new ones run beside `ridgeway-bench run peak` at 24,000 operations/s
from 2,000 clients, on nodes of two threads. The generator checks its own answers. The recorded clients share its shard, and their directories keep splitting and migrating.

## Promises

The new scenarios repeat 18 of the earlier checks: P1 to P3, at most once, refused writes, `max_staleness`, ids, `if_version`, the trash, the garbage queue, backups, restore,
`admin check`, and service while one node is faulty. They add these:

| Promise | Source | Check |
| --- | --- | --- |
| Attributes survive renames, migrations, the trash, backups and exports; an update keeps those that it does not name | datasets | They derive from a write's token. Every observed entry must have those of its creation and its last update |
| A link switches in one conditional write | datasets | Another client resolves it before and after |
| A seal makes a tree immutable at one instant, on all shards; its id is new | datasets | A writer runs across the seal. It succeeds before and gets `read_only` after, and the tree has exactly its acknowledged writes. `get_seal` is read below, beside and after the seal |
| A clone appears atomically, equals its source, is not sealed, and both become shared | datasets | Another client polls the destination. Each clone is changed, sealed and cloned in turn, and its source is removed |
| A sweep queues no location of a live or trashed file, and leaks none | freeing-data | Sweeps and collectors run during those chains, with no delay. No later call sees a delivered location, and each released one is delivered in the end |
| A listing by part has each stable name once, whichever client continues a cursor; a name keeps its part; `prefix` filters | datasets | Three clients take the pages at random, of directories that grow and split |
| `export` and `find` show one moment | command-line | One instant must explain all flat files, and the output is an atomic read in each tree's search |
| A backup in parts is one moment, and restores whole, also in steps and with a second process that joins | backup-parts | Each backup is restored into a new cluster, and its walk gets the same two checks. The last equals the final walk |
| The feed has each acknowledged write once and no refused one; a batch below its limit is complete; a cursor expires only for a stated cause | changes | By token, for creates, `mkdir` and updates. Readers start at the empty namespace, and at each backup's cursor with a `path` |
| A replay reproduces the namespace | changes | No change may precede its parent. From the empty namespace, the result equals the final walk and the trash, with ids and versions |
| Across two mounts, a read has a whole, current version; `O_EXCL` has one winner; no append is lost or repeated | mount | Overwrites and renames on one mount are read on the other. Both race for names, and append to one file |
| Relayed reads and forwarded writes are linearizable | hot-reads, overload | Recorded clients are cut off from all replicas, or from the leader, until a call has succeeded |
| A cluster rolls forward under a hold, back and forward, with clients of both releases; the version stays until the hold ends | operations | All of the above that version 5 allows, with a fault after each of 15 restarts. Both releases' Python clients share the contended trees, and their generators alternate |
| Five replicas survive the loss of two nodes | operations | No request fails while two are killed. Two disks are emptied together |
| A host that loses packets is named and emptied | operations | 25% loss until it has no replica. If `status` blames an overload instead, the verdict is `host stalled` |

`test_doctored_loaded_histories.py` shows that each check can fail, and that a counter that stays at zero makes the run inconclusive. Eight of the checks also got a real
history with one entry, attribute or version changed, in three random operations each. They rejected all 24.

## Proof of the request path

| Mechanism | Counter |
| --- | --- |
| I/O thread, relays | `ridgeway_io_thread_datagrams_total` and `ridgeway_relayed_reads_total`, sampled twice a second |
| Bundles of peer messages | No metric separates them from single messages. An nftables counter matches the type in their clear header |
| Forwarded writes, notices of a new leader | No metric. The check reads the nodes' coverage counters from their memory, before and after each fault |

Only increases during faults count.

## Results

The last runs were on `1cc1a7e1`, whose last change of the product is `b60d6afc`, built without profile-guided optimization. **None had a violation, and every check had evidence.**
They shared the 32-core VM with compilers and tests, at a load average of up to 140, so they test correctness and hardly latency.

| Scenario, seed | Recorded operations | Generator's answers | Faults | Dataset versions | Changes read | Calls on mounts | Checks passed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The two earlier ones, 20 | 858,462 | | 34, and the experiments | | | | 51 of 52 |
| `loaded`, 20 | 205,250 | 4.0M | 19 | 299 | 262,354 | 9,974 | 32 of 33 |
| `loaded`, 21 | 336,294 | 5.7M | 19 | 531 | 401,463 | 15,584 | 33 |
| `five-replicas`, 20 | 183,494 | 4.6M | 20 | 284 | 232,091 | 9,786 | 32 |
| `five-replicas`, 21 | 276,302 | 6.0M | 20 | 431 | 364,795 | 13,198 | 32 |
| `upgrade`, 20 | 212,380 | 3.7M | 21, and 15 changes of release | 60 | 7,298 | 1,816 | 34 |
| `upgrade`, 21 | 241,332 | 3.1M | The same | 59 | 9,497 | 1,665 | 34 |

Two verdicts were `host stalled`, which proves nothing either way:

- **P5 under overload.** The p99 rose from 3.6 to 5.9 ms, and the control's from 82 to 721 µs. P5 with a paused shard passed, at 3.4 and 3.9 ms, but that baseline can hide a small delay.
- **The unhealthy host of `loaded`, 20.** `status` reported a fault of several nodes, so it neither named nor emptied the one that lost packets. With seed 21 it did both.

The longest write for P4 took 95 ms, 385 ms under overload, and 245 ms with a paused destination.

| Increase during faults | I/O thread's datagrams | Relayed reads | Datagrams of bundles | Forwarded frames | Notices of a leader |
| --- | --- | --- | --- | --- | --- |
| `loaded`, 20 and 21 | 4.6M, 6.4M | 1.3M, 1.6M | 0.9M, 1.7M | 236, 2,649 | 2,209, 1,951 |
| `five-replicas` | 2.0M, 3.6M | 0.5M, 0.9M | 0.7M, 1.6M | 160, 439 | 2,544, 1,589 |
| `upgrade` | 1.6M, 1.8M | 0.7M, 0.5M | 0.2M, 0.3M | 633, 3,616 | 3,475, 2,452 |

On earlier commits, the two earlier scenarios passed once and the new ones 19 times. Every other run failed through one of the mistakes below. No run showed a loss or a wrong answer of the product.

## Findings

- **Snapshots are slow on starved cores.** With five cores at a load average of 140, an `export` of a small tree took up to 19 s, a backup 27 s and a sweep 40 s, faults included. On twelve cores the medians were
  0.5, 1.3 and 1.0 s. The low priority of the nodes' background threads is the likely cause, and was not traced. No promise bounds these times.
- The balancer gave a leadership to a node 7 s after that node had logged `packet_loss`, and before it counted as unhealthy.

## Mistakes in the check

- **A rule that was too strict:** no location may be delivered after its acknowledgement. Five of 11,000 were, all of cloned files. Each owner releases the location, so two sweeps
  can queue it. Freeing twice must be harmless anyway, so the new scenarios exempt shared files from that one rule.
- **The generator breaks the rules of ownership.** Its checkpoint markers share the locations 0:0 and 0:2000, so they were delivered while a trashed marker had them, and `admin check` reported them.
  The check now removes the generator's namespace before the final state.
- **`settled` is the wrong condition on busy cores.** Nodes of 0.2.0 declined their leaderships for over 90 s, which is a known issue. Rounds now wait for full replication.
- **An evacuation was required unconditionally.** At a load average of 100, four nodes had `cpu_starvation`, so none was replaced, as documented.
- **A fixed window gave no relayed answer** in one run. The fault now repeats until it has one. Likewise, one run ended before any sweep had queued a location, and now waits for that.
- **Successful writes proved no forwarding,** because their directory could migrate away from the blocked leader. The nodes' counter showed it, by staying at zero in one run. The directory now stays.
- Two workloads shared one counter, and the forwarded writer's directory was outside the final walk's model. Both gave false violations in the first runs.

## Why CI runs only the doctored histories

A scenario under load waits on a generator, a dozen client processes and FUSE. About 25 passes cannot show that it fails by chance less often than CI can afford, so
`scripts/check-release` runs the scenarios.

## Not checked

- Latency under this load: P4's 500 ms and P5 are checked only with the light load, and F1 to F3 and the 30 ms of a lookup not at all.
- Power loss (a kill keeps the page cache), full memory and disks, wrong clocks, forks, and more than one machine.
- `slow_disk`, `cpu_starvation` and `flapping` as injected faults; drains; TCP-only clients; the C++, C and asyncio clients, except through the generator.
- `import` and its mirror, `du`, `watch_directory`, updates of directories, stripes, fsspec's writers, and a killed mount or clone.
- Quotas and `recover-shard` together with the new features or mixed versions; seals in a restored backup; the feed's credentials, and its reads after an accepted copy.
- Renames and deletes in the feed are checked only through the replay, which a change that is later undone can escape.
- That a collector's real deletion of objects leaves the mount's files readable. The check only compares locations.
