# A start loaded another cluster's snapshot

Found by a model as tester; the [first fix](check-passes-an-added-snapshot.md) covered only running nodes.

**Symptom.** Another cluster's `snapshot-1` was copied into the data directories of stopped nodes. After the start, the shard had that cluster's files.

**Cause.** A snapshot named its group, but no cluster. A start accepts one that lies beyond the log, since a reception leaves such a file.

**Fix.** From feature version 7 on, the header has the cluster's id. A file of an earlier format has none, and a cluster that is held at version 6 must keep writing that format. But each key of a shard contains a hash of its name with the cluster's own seed,
so the loader tests up to 16 keys, and refuses the snapshot if none matches. Either refusal counts as damage: the replica replays its whole log, or gets a peer's snapshot.

**Not chosen.** A second file with the owner would be stale after a rollback to 0.3.0, and would be copied with `snapshot-*`. Requiring the log to contain the snapshot's last entry would refuse a snapshot that was received just before a crash, and small clusters have equal terms.

**Cost.** 8 bytes in each snapshot, and one hash at each load.

**Still open.** A snapshot from below version 7 that has no key: the controller's, or that of a shard without entries.

**Tests.** `StartRefusesASnapshotOfAnotherCluster` and its two variants, and the expected failure `KnownIssueStartRefusesAnEmptyForeignSnapshotInTheFormatOfEarlierReleases`.
