# A recovery did not name a seal that it had lost

**Found by** a model as reviewer: a tree was sealed in the lost time, and the report listed only the directory above it.

**Cause.** `unsealed` came from a disagreement between shards. If the directory and its parent were both on the lost shard, no shard had a trace of the seal.

**Fix.** The controller records an event for each seal. The command names each directory of a recovered shard whose newest such event is a seal from the lost time, and that has none now.
The cluster map's routes were the other evidence, since a seal makes a partition. They do not tell a seal from a quota, a migration or a rename.

If the event was lost with the controller, or displaced by thousands of later ones, no copy of the seal exists. It is then one of the lost writes that the report's time covers.

**Test.** `test_report_names_a_seal_of_which_no_shard_has_a_trace`.
