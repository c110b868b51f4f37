# Pinned pages made a node count as full

**The problem.** One node of 256 MiB held 2.4M files with hashed names, in 148 MiB. Deletes and creates at a constant count touch every page, so a snapshot soon had two versions of each.
Pinned pages may take a node to 92%, but at 85% the memory account took the present state for the largest that fits, and refused creates until 5% of it was deleted. Even the initial load failed that way.

| Option | Verdict |
| --- | --- |
| Stop pinned pages below 85% | A node at 84% could write nothing during a snapshot |
| Make creates wait from 85% while pages are pinned | A backup pins them for minutes, so creates would time out |
| Deduct the pinned pages | Not enough by reading: when the snapshot ends they become free space in the heap, which is resident until compaction has moved the pages |
| Deduct them, or the free space beyond what compaction leaves (8% and two arenas), whichever is larger | Chosen |

The deduction applies only to the question whether the node is full, and so to purges of the trash. The limits that protect the process still use the resident size: writes wait at 92%.

**Result.** The same node replaced 8.57M files in 120 s with no refusal, and had 157 MiB afterwards. A backup whose pinned pages reach 92% is still dropped; the writes go on.

**Tests.** `pinned_memory_test.cc` and `memory_account_test.cc`.
