# The quota checker took a quota for exact while a partition entered it

**Symptom.** Combination seed 3248131269 at 6512b1be: "create /t3/f0 succeeded, although the quota of /t3 was full".

**Cause: a false alarm.** `/t3` was one partition on shard 6, with 7 of 12 entries. Shard 4 committed the rename of a partition with 12 entries, and another below it, to `/t3/d1`. The create
began 0.06 ms later, and shard 6 applied it before it had resolved the rename. The model counted the moved entries from the commit on. But it took "one exact partition" from shard 6, which had no boundary yet.

The manual promises exact limits only "while one partition holds the whole directory". Before the commit the quota had room, and after it the directory had three partitions, for which 2 s apply.

**Change.** The model no longer calls a quota exact while its shard has a committed, unresolved intent whose destination is below the quota and already has a partition. The limit of 2 s still applies then. A rename that
brings only entries into the quota's partition stays under the exact check. Exempting every incoming intent would have been shorter, but wider than the promise.

`QuotaIsNotExactWhileAPartitionEntersIt` drops the resolution's messages. It failed with the same message before the change.

## A related report that needed no change

Seed 74 at 96a6103c, with an injected bug that shifted its schedule: `get_quota /t1` returned an exact 2 of 11 entries, "which it never had". Its trace shows the
[false alarm of a directory without limits](narrowed-checker-exemptions.md). The call ran from 22.9547 s to 22.9652 s. The directory had 2 entries and no limits until 22.9564 s, and got the limit of 11 at 22.9640 s.
Seed 9324096 has that cause too: it fails at ce72bd16, and passes there with only the model's change of f0b5f94a.
