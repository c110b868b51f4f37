# A full disk blocked the repair of a large snapshot

A known issue of release 0.3.0, from a model's review.

**Symptom.** With a corrupt snapshot of over about 11 MiB on a full disk, a stop gave up after 25 s and exited with 1. On most of a shard's nodes, that lost writes.

**Cause.** The repair wrote the new file beside the corrupt one, and only the reserve could make room.

**Fix.** After `no_space`, an approved repair removes a snapshot that has failed a checksum, and tries again at once. A start treats a missing snapshot as it does a corrupt one, so a crash in between loses nothing more. A file with a read error stays, since a later read may succeed.

**Still open.** See [the remaining losses](../design/remaining-losses.md#a-stop-before-the-repair-of-a-damaged-file).

**Test.** `RepairOnAFullDiskUsesTheSpaceOfTheCorruptSnapshot`.
