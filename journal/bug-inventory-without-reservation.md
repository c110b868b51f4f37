# A recovery's inventory has no memory reservation

**Found by** a developer, a model, as the remainder of a recovery's excess memory use. It is open.

**Symptoms.** A node at 96% of its limit builds and retains the ids of all its shard's entries. For 3,000 files whose ids are not consecutive, that is
6,001 bytes. For 6,000 consecutive ids, it is 169 bytes.

**Cause.** `CutStore::ReadReport` serializes the whole inventory, serves it in parts, and consults no budget.

**Partial fix.** The ids are encoded in chunks, instead of taking 8 bytes each.

**Test.** `RecoveryMemoryTest.KnownIssueInventoryHasNoReservation` is expected to fail. It measures the retained inventory, and does not show a node
above its limit.
