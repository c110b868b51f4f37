# A quota reported an exact usage that never existed, and refused writes below its limit

Found by the history tester, a model.

**Symptom.** A client deleted its only file on one shard and then created one on another, in turn. With a limit of 1.5 files, 5 to 10% of the creates failed, and 2% of
the exact usages had both files.

**Cause.** The shards reply at different instants. Only a rename between them made a sum inexact, and one round sufficed for a restriction.

**Fix.** Each reply has counts of the increases and the decreases of its usage. A sum is reported as exact only if at most one shard changed from the round before it
to the round after it. After an increase, a restriction needs a second round. If one shard rose while another fell, it needs 0.7 s of rounds that agree, like an estimate.

**Rejected.** The delay of 0.7 s after every change on two shards would triple the overshoot of plain growth, whose sum is never above the real usage. A pause of
writes, like that of renames, would let each reader of a quota stall its directory.

**Tests.** `WritesBetweenTwoRepliesFalsifyNeitherTheUsageNorTheRestriction` fails without the fix. `IsEnforcedDuringCreatesAndDeletesOnTwoShards` checks that the limit still holds.

**Cost.** Under steady writes on several shards, `get_quota` takes 0.25 s and returns an estimate. A restriction starts 20 ms later, or 0.7 s later with deletes. A usage that hovers
at the limit can exceed it by the writes of one round.
