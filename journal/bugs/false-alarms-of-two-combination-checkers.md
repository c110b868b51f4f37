# Two failed combination seeds were errors of their checkers

Any product change shifts the seeds, so both stopped failing without a fix. Their original commits reproduced them, and each is now a script in `regression_test.cc` that fails with the old checker.

## A new shard "delivers garbage" during a recovery

Seed 20 at 0858bfab failed at the first log entry of a shard that the controller had added while `admin recover-shard` waited for the removal of a shared location. A new shard has no suspension. It needs none, because it can get
a file only through a migration, whose prepare command brings the suspension. The checker meant to skip a shard without partitions, but every shard starts with its trash root.

The checker now skips a shard only if it has no other partition, no entry, no queued location and no sweep candidate. The script also migrates a tree to the new shard. With the inheritance removed from the product,
the corrected checker fails there. The random seeds had missed that injected bug (`journal/design/simulator-acceptance.md`).

## An entry "has changed in a sealed tree"

Seed 172 at fa5cd3f9 had a recovery and old disks, but neither mattered. A directory was renamed into a tree on another shard, and the tree was sealed before the rename's boundary was removed. That migration commits and merges
in one step, and the seal had given both partitions one version, so the checker saw new entries in unchanged partitions. The same five entries, with their ids, sizes and versions, had left the source shard.

The checker has skipped such a step since d57b886c, which had no test for it. It skips the whole step, so it would miss a wrong write that the shard applied in the same batch.
