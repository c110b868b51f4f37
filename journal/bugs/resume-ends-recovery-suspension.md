# `garbage resume recover-shard` freed live data

**Found by** the tools tester, a model.

**Symptom.** After a recovery stopped with `shared_location`, the command ended its suspension, and the collector got a live file's location.

**Cause.** It removed the locations of existing files only for the suspension of a restore.

**Fix.** It refuses that reason, and names `recover-shard`. Removing the locations would not do: the suspension also marks the recovery as
incomplete, and protects files that still share a location.

**Test.** `test_only_the_recovery_ends_its_suspension_also_on_a_new_shard`.

**Cost.** The suspension cannot end while a shard has no leader.
