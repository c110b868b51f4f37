# Renames of split directories kept an emptied quota full

**Found** by a model as tester. With 6 of 100 entries left and four clients that renamed split directories within the quota, creates were still refused after 20 s. 0.3.0 took 0.3 to 1.2 s.

**Cause.** [The parallel prepare](../design/directory-transaction-latency.md). To get an exact sum, a quota delays the destinations of the renames within it, and waits until the other intents end. The delayed rename now held its subtree's
intents already, so no sum was ever exact, and only an exact one ends a restriction.

| Option | Verdict |
| --- | --- |
| Delay the subtree's prepares too | They reach their shards at different times, so one that precedes the pause still waits for one that is delayed |
| Delay the probe | Not every rename has one |
| **Prepare in parallel only if the source's parent has no quota state** | Chosen. Only a rename within a quota is ever delayed |

**Cost.** Below a quota, the rename of a fragmented directory has four commits in sequence, as in 0.3.0, instead of three.

**Test.** `DeleteEndsTheRestrictionDuringRenamesOfSplitDirectories`.
