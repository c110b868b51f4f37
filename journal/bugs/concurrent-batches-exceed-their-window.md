# Batches that started together had four windows pending

Found by an existing scenario, which failed after bulk writes had moved to TCP earlier. The first guess, that all windows double in the same round, was wrong: slower growth changed nothing in 70 seeds.

**Symptom.** 100 batches of 700 updates on a shard that applies 13,000 a second had 7,000 to 8,000 calls pending in their first 200 ms, instead of 2,048. Those became overdue, waited behind newer ones, and expired.
With a timeout of 1.5 s, items failed in 14 of 16 seeds, before the change to TCP too.

**Cause.** A batch took its share of the window when it started, so the n-th had 2,048 / n. The shares add up to five windows.

**Fix.** Until its first round ends, a batch keeps to its current share. No item failed in 16 seeds. A window that has shrunk may never complete a round while its shard is down, so half of the timeout now ends a round too.

**Test.** `ConcurrentBatchesTest.BatchesThatStartTogetherShareTheFirstWindow`.
