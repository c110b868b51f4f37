# Cuts took every replica above its memory limit

**Found by** a model as tester, in a round on resource limits against release 0.3.0.

**How it showed.** On a shard with 3,000 sealed directories, 32 exports of a read-only credential took three nodes from 40 to 180 MiB, with a limit of 128.
`export | head -1` in a loop did the same without concurrency, and another team's creates failed for a minute. With 25,000 writing clients, each scan kept its own copy of the retry table.
On a full node with long sealed paths, one `admin check` or the scrub exceeded the limit by 60 MiB.

**Cause.** Each cut copied the partition table twice and shared the retry table copy-on-write, and nothing counted either. A digest, an audit and a snapshot each made further whole copies.
SIGPIPE killed the command before it released its cut.

**Fix.** A scan has a `TreeImage`: the tree, and the roots of its subtree's partitions. A `ShardImage` stores paths front-coded and streams its serialized partitions. A lasting one replaces the retry table with its digest.
Images are charged, and a cut that does not fit is refused. The command releases its cut before it takes SIGPIPE. See [the design](../design/cut-memory.md).

**Tests.** `tests/cluster/operations/test_scan_memory.py`, `CutMemoryTest`, `ShardImageTest`.
