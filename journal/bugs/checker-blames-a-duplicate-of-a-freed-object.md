# A checker blamed the product for a writer's duplicate of a freed object

**Found by.** A combination seed with `duplicates garbage lost_majority`: "duplicate-23 ... has object 88, which was freed".

**Cause.** The model of the object store. A recovery had brought a deleted file back on a shard that was still offline, and the feature `duplicates` gave its freed object to a new file.
The model counted the offline file as an owner, and so took the duplicate for one that the queue protects.

**Fix.** A duplicate of an object that is already freed is outside the guarantee, whatever other files have it. Restores, imports and recoveries are checked as before.

**Tests.** None of its own. The seed failed without the fix, and passed with it.
