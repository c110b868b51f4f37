# Three more ways to free live data, and messages after a failed send

A [review](review-of-garbage-fixes.md) found these. Each new test failed without its fix.

## `garbage enable` beside a restore that found the queue off

The search cannot find copies that do not exist yet, and the restore compared the settings only at its start and end. It now holds a suspension throughout.
The review's cases freed 1,000 and 743 live locations before, and none now.

| Option | Result |
| --- | --- |
| Use `shared-locations` | The first of two restores to end would resume the delivery for both |
| A random reason | Each interrupted attempt leaves one, and a shard holds at most 64 |
| A hash of the backup's cluster, the path and the destination | Chosen. `--merge` ends the suspension of the earlier attempt |

A new shard inherits suspensions only while the queue is on. Inheriting always would leave a stale one whenever a migration spans the end of a restore.
So `garbage enable` extends the reason to the shards that lack it. Neither path to a new shard has a test for this reason.
The cost: after Ctrl-C of a restore, `status` warns even in a cluster that never uses the queue.

## The backlog is an owner

`garbage enable` removes the locations of existing files from the backlog. It does so before its search, since a queue that stays off still delivers its backlog.
`admin check` reads the backlog and then a cut. In the other order it would report each file that is deleted between the two. A backlog costs it one more walk of the namespace.

`ok` is now false for a shared or a queued location. The exit status stays 0, since scripts use the command as a barrier and the cluster itself is intact.
Two tests asserted `ok` on data that shares locations with the queue on: the release fixtures and the rolling upgrade. They now assert that `problems` is empty, which is what `ok` meant.

## Uncertain writes below feature version 6

| Option | Result |
| --- | --- |
| Return the paths and the sequence in the probe | Exact, but lost if the command is interrupted after the group is reformed, and a survivor of 0.2.0 returns neither. Not built |
| Leave the delivery suspended | The operator has no evidence on which to end it |
| Cancel all that such a write may have queued | Chosen. It needs only existing commands, works with nodes of 0.2.0, and can be repeated |

The bound on a recovered shard is `deliverable_end`, which rises only for committed writes and not during a suspension. On the others it is the start of the recovery's suspension.
The queue's timestamps would give a tighter bound, but no reply has them. So up to one delay of a recovered shard's deletions leaks.

Open: the report names no path. And the command reads the feature version after the groups are reformed, so it cancels nothing if the version rose in between. That case was not reproduced.

## Messages after a failed send

A connection read on after `EPIPE` to find an alert, and dispatched the messages before it too. No request among them can be answered, and any message may be lost with
its connection. It now decrypts and discards them, so the alert still arrives. A resumed node thus ignores most of what dead peers had sent, as in 0.2.0.
This is no guarantee for a stale replica: the node still acts on a removal notice that it reads before a send fails.
