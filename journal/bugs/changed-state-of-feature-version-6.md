# Two fixes had changed the replicated state of a released feature version

**Found** by a model that read each change since 0.3.0 of a `.proto` file or of an apply. The changes were written while version 6 counted as unreleased, and no test ran 0.3.0 beside them.

| Change | Effect beside 0.3.0 |
| --- | --- |
| The feed's history hash was in each snapshot and digest | Replicas of the two releases differed once the feed had a record, and a replica that differs serves nothing |
| `changes enable` logged a random seed | A replica of 0.3.0 exits at a logged field that it does not know |
| A read needed the hash | Each cursor and each reader of 0.3.0 got `cursor_expired` |
| `has_stored_shared_file` was in each snapshot and digest | Replicas differed after the first clone. A snapshot of 0.3.0 lacks the flag, so after the upgrade an import did not mark a further owner of a clone's data |
| A writer's import sent restricted requests from version 6 on | A node of 0.3.0 refuses them, after the files were created |

**The hash** now starts at the entry that raises a shard to version 7, and the seed is logged only from there. A position's hash is optional. A reply has the hash of the requested position, so a cursor of 0.3.0 gets one at its first read.
That also removed the rule that a shard without partitions takes no seed.

**The flag:**

| Option | Verdict |
| --- | --- |
| Replicate it from version 7, and set it at each raise from 6 | Ten lines. But each import into an upgraded cluster would scan the whole namespace and need every shard, for good, even without any clone |
| Compute it at the raise | A scan of 32M entries in one apply, about 2 s |
| **Derive it in each replica: from writes, migrated batches and the loaded snapshot** | Chosen. No format changes, and it is right at version 6 too. The loader tests one header bit of each record, and decodes only those with attributes |

A leader of 0.3.0 omits the field, which the command takes for "may have". A shard forgets a shared file that has left it at its next restart, so the known issue of an import beside an unavailable owner has a slightly wider trigger.

**Tests.** `test_datasets_during_roll.py`, the rolling upgrades from 0.3.0, the fixture that the programs of 0.3.0 wrote (it had been written by later code), `StateBeforeTheHistoryEqualsThatOfFeatureVersion6` and `LoaderAndBatchDetectASharedFile`.
