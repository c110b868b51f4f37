# A backup fails beside a witness of the controller

Found by a model as tester. Open.

**Symptom.** `backup` cannot pin a cut while the nodes have different cluster maps, although all shards serve.

**Cause.** A cut is a transaction of all shards. An intact shard whose leader has the abandoned map refuses a forked coordinator, which lacks the entry that this map records. Its node also refuses to read a cut for a client with the other map.

We rejected these by reasoning, and built none:

| Option | Verdict |
| --- | --- |
| Exempt pins from the check of the caller | Both histories issue the same transaction numbers, so the resolution of a fork's pin could end an intent of the other history. A fork could also hold the writes of intact shards |
| Back up each shard without a common cut | A renamed entry could be in the backup twice, or not at all |

**Test.** `KnownIssueCutOfABackupSucceedsBesideAWitness`, an expected failure.
