# A repeated recovery forgot a shared location after the recovered file had moved

**Found by** the tools tester, a model.

**Symptoms.** `recover-shard` stopped with `shared_location`. The recovered file was then migrated or renamed to another shard. The next run exited with 0 and resumed
the delivery, so a delete of either file freed the data of the other.

**Cause.** The command compared only the locations that the recovered shards held at that moment, although those shards are online before the comparison.

**Fix.** It compares the locations of all files. It sorts their hashes, in passes of about 1 GiB, and confirms each repeated hash with the location itself.

**Rejected.** Storing the conflicts would miss a file that moves before the first comparison, as after a killed run.

**Test.** `test_shared_location_is_found_after_the_recovered_file_has_moved`. No test has enough locations for a second pass.

**Cost.** One more walk of the namespace for each 134 million locations, while the shards serve. With the queue on, files that shared a location before the
loss, on any shard, now keep the delivery suspended too. With it off, each gets a warning: a tester of the fix, a model, measured 668 MiB for 580,000 such files.
We kept that, since the operator needs all paths.
