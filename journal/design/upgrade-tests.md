# Upgrade tests with the real previous release

The only test of an upgrade changed a number in one binary. It could not notice a changed message, logged command, result or file.

## Where the previous programs come from

| Option | Result |
| --- | --- |
| The current build, limited to feature version 5 | Shares every mistake with the build under test |
| Committed binaries | Tens of megabytes for each release, and tied to one system's libraries |
| `git archive` of the release, built by its own `scripts/build` (chosen) | One compilation, which is cached. It needs a full clone, so `scripts/test` does not include these tests |

## What makes a snapshot travel

The first guess was that a node with an empty disk always gets snapshots. It got none: in a young cluster the leader still has its whole log, and
sends that. The test noticed only because it looks for `sending_snapshot` in the senders' logs.

A group compacts its log after 16 MiB, and 0.2.0 has no setting for that. Shards are filled by updates of one file with the same 1,024 incompressible
locations, which queue no garbage. The controller is filled by renaming the ancestor of a directory with 64 fragments and a path of 3.8 KB.
Each failure domain has one replica of each group. So when both other domains run the other release, the emptied one must get all seven snapshots from that release.

## The load

`peak` and `verify` cannot be ended early without losing their verdict, and a fixed duration would be too short on a slow machine. So short runs repeat until the steps are done, two
of `peak` with different lengths. They reconnect each time, and `peak` has no quota, trash or collector. So one Python client of each release also lives through the
whole test, with a timeout beyond every fault, which makes its model exact.

## What they find

With the quota ceilings enabled at version 5 on purpose, the test under faults failed with "the replicas differ". The rolling test passed. It compared replicas only when
all nodes ran one release, and then all have replayed the log in the same way. It now compares them after each failure domain.

On four cores of a busy machine, the rolling test takes 66 to 68 s, and the one under faults 135 to 181 s, and once 332 s.

In that slow run, which had both tests on the same four cores, the rolling test failed: `status --wait` timed out after 120 s of the rollback. The cluster served, but a restarted
node of 0.2.0 never got its shard's leadership back, after the balancer had given it a hot shard. The likely cause is that a node without enough CPU time declines
leaderships, and that the controller then backs off for up to 60 s. That is not proven. The test is unchanged, and `scripts/test-upgrade` runs one test at a time below 8 jobs.

Two further checks ran once, with a `ridgewayd` that starts either release according to the node's number:

| Run | Result |
| --- | --- |
| 121 cluster tests and the clients of 0.2.0, with every third node of 0.2.0 | 120 passed. In the other, a recovery without a hold removed the only old node, so the version rose, and it could not join again. That is intended |
| 152 current tests and clients, with all nodes of 0.2.0 | 149 passed. One needs a fix in the controller. In two, `recover-shard` demanded `--accept-freed-data` although the controller was running, because old nodes do not report their last contact with it. It now trusts such a controller |

Under a hold, a rollback also worked after a recovery of all groups, after `--accept-copy`, after the replacement of all disks, and after the repair of damaged files.
