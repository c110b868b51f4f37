# A checker reported a purge for a snapshot that did not fit

**Found by.** Combination seed 1051 with `duplicates garbage lost_majority`: "purged after 33 s in the trash, without a shortage of memory".

**Cause.** The model of memory. It reports a resident size of 0 during a recovery and after the active phase, and then recorded no shortage.
A garbage backlog had grown one shard to 991 KB with a limit of 1,155 KB. Its new replica did not fit on a node for 3 s, so the node purged trees, as the manual says.

**Fix.** In those phases, the model records a shortage if the state that a node's replicas lack exceeds 80% of its limit for 2.5 s. These are its thresholds for the other phases.

**Tests.** None of its own. The seed failed without the fix, and passed with it.
