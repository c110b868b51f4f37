# A recovery's inventory had no memory bound

**Found by** a developer, a model, as the remainder of a recovery's excess memory use.

**Symptoms.** A node at 96% of its limit built and retained the ids of all its shard's entries. For 3,000 files whose ids are not consecutive, that was
6,001 bytes.

**Cause.** `CutStore::ReadReport` serialized the whole inventory, served it in parts, and consulted no budget. Encoding the ids in chunks only lowered the factor.

**Fix.** A replica lists the ids in pages of an eighth of its entries, and at most 65,536. The command keeps the stack of unlisted directories, and unites the pages.
A reservation was rejected: it would refuse to recover a full node.

**Tests.** `RecoveryMemoryTest.ReplicaHoldsOnlyOnePageOfIds` and `PagesHaveEachKeptAndErasedId`.

**Cost.** One round trip for each page, and for each 1,024 directories. The search for an entry's path still holds the names of the unvisited subdirectories.
