# A checker expected a recovery to name an owner that a restore added after its search

**Found by.** Combination seed 133: "the recovery completed without a warning that ... share object 23".

**Cause.** The checker. Clients deleted two of the object's three owners 20 ms after the shards came online, so the recovery's cut had one owner.
A restore added another 2 s later, before the recovery ended. The checker compared only the states at those two ends, and exempted only the owners from the feature `duplicates`.

**Fix.** The report must name each object that was shared without interruption from the time when the shards came online, because every cut then has it.
This replaces the exemption, which also hid objects that were shared throughout.

**Tests.** None of its own. The seed no longer reaches this state, so the cause is from its trace and the code.
