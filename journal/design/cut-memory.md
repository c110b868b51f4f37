# The memory of cuts, and scans during restarts

## The problem

A cut shared the tree's pages, but copied everything else, and only the pages were counted. With 3,000 sealed directories a cut took 4.7 MiB on each replica, or 48 MiB with paths of 4,000 bytes.
A digest, an audit and a snapshot each made further copies of 24 MiB. A full node of 256 MiB has 38 MiB left.

## Images

The first three options were estimated, and not built.

| Option | Why not |
| --- | --- |
| Reserve the size of the copies, so that creates stop earlier | Four cuts, three digests of the scrub, a snapshot and two transfers can coexist: up to 17 copies of 24 MiB |
| Share an immutable partition table between images | Each write below a quota changes a partition, and the root's has all 12 MiB of boundaries |
| Compress the serialized metadata | An audit would have to decode a whole partition with its boundaries: 36 MiB |
| **Front-code the paths, and stream the serialized field** | Chosen |

A trie of components was the first idea for the paths. It takes a node for each of up to 2,048 components. Front-coding in sorted order takes 24 bytes for each path, plus the bytes that differ.
`MessageWithPartitions` yields exactly the bytes of the former message, so digests and snapshots equal those of release 0.3.0, and no feature version is needed.

A scan needs no boundaries, and only the partitions of its subtree. It resolves a page's path in the tree, on the scan thread, and has no `Namespace`.
A replica cannot tell a backup's cut from a check's, so both keep the retry table, but only until a background job has its digest.

| Case (three nodes, peak resident MiB) | Before | After |
| --- | --- | --- |
| 32 scans beside 3,000 seals, limit 128 | 180 | 43 |
| 32 runs of `export \| head` | 166 | 40 |
| 32 scans beside 25,000 writing clients | 114 | 84-92 |
| `admin check` on a full node with long sealed paths, limit 256 | 300-320 | 214-232 |
| The slowest update of another team beside 40 scans | 2.7 s | 0.04 s |

The third row stays far above its control of 49 MiB. The rest is presumably old pages, which was not measured: a scan pins the whole tree, so each keeps its own version of the pages that other teams write. Those are charged, and the scans fail at their limit.

## Dropping

Dropping in a loop "until the pages fit" does not work: the cuts share old pages, and another thread frees them. So there are two thresholds. At seven eighths of the limit a replica refuses new scans, and drops the abandoned ones or else the oldest.
When a write would wait, it drops all scans at once. A backup is dropped only without scans, and 100 ms after the last drop.

**Cost.** A scan gets seven eighths of the former memory. On a nearly full node, one large batch of writes fails all scans of its shard, where it used to be slowed down. A snapshot's old pages fail scans too.

## Restarts

| Option | Why not |
| --- | --- |
| Keep the log from the oldest cut's snapshot | Any reader could keep a shard from compacting its log |
| Save the cuts at a graceful stop | A loaded copy shares no page with the live tree, so it doubles the memory |
| `status --wait` waits for scans | Alone, `export \| less` would stop the operator for hours |
| The command always reads at full speed into a file | Every export would need disk space, and a long one still fails |
| **The last two, but only once a shard's cut is on one replica** | Chosen |

**Cost.** The third restart waits for the rest of the running scans at full speed. A command of release 0.3.0, or one without space in `$TMPDIR`, keeps the cluster unsettled for 20 s, and then only [while a scan reads](../bugs/idle-scan-blocks-rolling-restart.md).
A node of 0.3.0 does not report its cuts, so the upgrade from it does not wait, and a scan then survives only if it is spooled in time.
