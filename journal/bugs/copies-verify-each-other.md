# File copies verified each other

## Problem

Three data directories were restored from a file backup. After 3 s the cluster served again: an acknowledged file was `not_found`, the next file got its id and
version, and `status` was settled without a warning. Two copies beside a lagging third node did the same, and so did the copy of a one-node cluster beside its original.

A replica with an untrusted disk ended its recovery once every voter had replied. That bounds what *one* replica has forgotten, because each quorum has another
member. It shows nothing if that member is a copy too. Three earlier fixes had added cases to this rule: a wait of 3 s for a newer map, a query of that map's voters, and a
wait for the witness. Each failed during a partition.

## Options

| Option | Result |
| --- | --- |
| A longer wait | Any partition can outlast it |
| No untrusted disk verifies another | A witnessed rollback also makes a disk untrusted. In a prototype, `RepeatedDiskDamageIsSafe` stalled in 13 of 30 seeds |
| No *copy* verifies another (chosen) | 230 of 230 seeds in that prototype. The three special cases are deleted |

A moved cluster and a restored one get the same messages, so only the operator can tell them apart. The declaration is a command, `--accept-copy`, because
a configuration key or a marker file would be copied with the next backup.

## Details

- No format changes. An epoch is the hash of the files' identity plus the count of rollbacks, so its distance from the present epoch shows whether the files are the same.
- The command sets the epoch with a count of 0, not the present one. A copy that has run may have spent a witness's evidence, and would otherwise be trusted without any
  check (`AcceptanceDoesNotUndoAWitnessedRollback`). The cost: an accepted node that has ever had a rollback needs all voters or a leader once.
- A reply lists voters, but not which of them are joint. Half of four can be a quorum, in a joint membership or after a removal that the other half has missed. So more than half
  must verify. Two voters are the exception, or one copied node of two would need the command.
- A node counts as a copy for good in the groups that it does not host. With that rule alone, a cluster whose nodes had moved one at a time could never start a new shard.
  A node creates a group only from a map that the controller has confirmed, so that step ends the status (`NodesThatMovedOneAtATimeStartANewGroup`).
- A log that had lost both manifests was reported as a copy. `DamageToBothCopiesOnEveryNodeLosesNothing` then waited for an operator. Its files are the
  originals, so it now counts as a rollback, and recovers from all voters as before.
- A node of 0.2.0 marks its replies for every untrusted disk, which is stricter, but not for a group that it does not host. Its own copies still follow the old rule.
