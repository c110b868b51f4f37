# A shard that was added during a recovery delivered garbage

**Found by** the tools tester, a model.

**Symptom.** A recovery stopped with `shared_location`, and the operator added nodes. The obsolete file moved to a new shard, and its deletion
freed the data of its copy.

**Cause.** A migration carried the garbage settings, but no suspension.

**Fix.** The first message of an import says whether the source has the recovery's suspension, and a destination without partitions adopts it.
Older entries lack the field. If every destination adopted it, a migration that overlaps the end of a recovery would spread it again. A restore's
suspension protects only locations that are queued already, so a new shard does not need it.

**Test.** `test_only_the_recovery_ends_its_suspension_also_on_a_new_shard`.

**Cost.** An empty shard whose first import overlaps the end of the suspension stays suspended. `status` warns, and `recover-shard` ends it.
