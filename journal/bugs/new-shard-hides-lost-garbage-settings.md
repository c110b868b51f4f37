# A shard that was added during a recovery hid the loss of the garbage settings

**Symptom.** In a seed of the combination simulator, a location was delivered 48 s after its release, with a confirmed delay of a day. Every shard had been recovered from a survivor
that lacked the raise of the delay. That loss is accepted, but the report did not warn of it.

**Cause.** Replacement nodes joined during the recovery, and the controller added a shard. Two checks took that online shard as proof that the newest settings had survived. But a new shard
has no settings until its first partition arrives.

| Check | Effect |
| --- | --- |
| The report's warning | It was missing |
| The refusal without `--accept-freed-data`, where the queue seems never to have been on | In a directed test, a file whose data had been freed came online without a refusal |

**Fix.** Both use `MayLackGarbageSettings`. It ignores an online shard that has no settings and no partition outside the trash. The simulator's model of the settings has the same rule.

**Cost.** Such a shard equals an old, empty shard of a cluster whose queue was never on. If all others are recovered there, the warning appears, and a recovery from a former voter or with
`--allow-empty` needs `--accept-freed-data`.

**Rejected.** To recognize a new shard by its incarnation: it has one only after a recovery of the controller.

**Test.** `ShardStaysOfflineIfAnotherIsAddedDuringTheRecovery`.
