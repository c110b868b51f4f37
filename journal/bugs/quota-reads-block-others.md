# One client's `get_quota` calls for a failed shard blocked those of all others

Found by the second history tester, a model.

**Symptom.** 600 waiting calls made calls for healthy shards time out, also after their process had ended.

**Cause.** All credentials and shards shared a node's slots, and each call kept one on every node for its own timeout.

**Fix.** The calls for one shard get at most half of the slots that the others leave, and a read keeps its slot for at most 10 s.

**Test.** `QuotaTest.ReadsThatWaitForASilentShardBlockNoOtherRead`.

**Cost.** A node serves 256 concurrent reads for one shard instead of 512. Others are retried.
