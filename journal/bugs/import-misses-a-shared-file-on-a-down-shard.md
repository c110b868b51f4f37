# An import missed a shared file while its shard was down

A known issue of release 0.3.0, from a model's review.

**Symptom.** With a queue that was never enabled, an import did not mark a new file whose location a shared file had, if each shard with a shared file was down.

**Cause.** The choice of the guard counted a shard that did not answer as one without shared files.

**Fix.** The import waits for every shard, and fails after its timeout with nothing written.

**Not chosen.** A flag in the cluster map would have to be committed before the first shared file, so that write would depend on the controller. Marking each imported file as shared would keep clients of 0.2.0 from deleting it.

**Cost.** No import starts while a shard has no leader, also in a cluster without clones or a queue. With either, that was so already.

**Test.** `test_import_fails_while_the_other_owner_of_a_shared_file_is_unavailable`.
