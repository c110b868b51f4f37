# Two bugs of other features that the combinations with clones found

Each seal makes a boundary, so runs with clones have many more transactions and partitions in the trash. Neither bug involves a shared file.

## Replicas differed during the rename of a missing file

With the change feed on, a transaction's record holds its change, which is encoded from the executor's slot. A rename to another shard begins a transaction even if its source is missing, to get the right error. The slot
then still had the entry of an earlier write, and a replica that had just loaded a snapshot had executed other writes. The states differed until the abort, which a digest or a snapshot could have caught. Such a record now has no change.

## A restored tree obeyed a cleared quota

A partition drops the restrictions of the quotas that it leaves, by their path. The trash starts with `/`, so it kept that of the root, and nothing updates a restriction there. After `quota clear /` and a restore,
creates failed for about a second. A restore now drops that restriction before it inherits those of its destination.
