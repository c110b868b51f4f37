# The fence of a paused restore

A restore that was paused within a batch, and whose suspension another command ended, sent the rest of that batch when it continued. One run so created 3,328 files whose data had been freed.
No check in the restore can stop that, because the pause can fall after any check. [The earlier entry](concurrent-restores-share-locations.md) has the options without a fence.

**Each write of a restore that adds a location carries a fence, and the shard refuses it at apply unless the suspension with that fence still exists.** A command that ends a foreign suspension
ends it on every shard before it searches, so the search sees each create that will ever succeed under it.

| What the write names | Result, by reading |
| --- | --- |
| The suspension's reason | Rejected. A reason comes back: the restore renews it, `garbage resume` restores it after a failed search, a new shard inherits it from a late prepare, and restores share `restore-overflow`. Each would revive the writes in flight |
| The reason and its start sequence, or a counter of each shard | Rejected. The client does not know which shard will apply a write, so each write would carry a value for each shard |
| The write's issue time, compared with the suspension's | Rejected. Safety would depend on a clock, and a client dates a write after the pause |
| A random id, which the suspension gets once and loses at its end | Chosen. It is 8 bytes, and equal on all shards. After a partial lapse, or under a shared reason, the write lists the few ids that exist |

A refused write gets `version_mismatch`. The importer then renews the suspension, which draws a new id, repeats the check for delivered locations, and only then sends the refused writes again.
So a restore whose suspension an operator ended by mistake still completes, and one whose data may be gone fails without a further create. A suspension that a new shard inherits has no id, which takes the same path.

The id travels outside the logged command, and the leader copies it in only from feature version 6 on. Below that version nothing changes, and the 2 s wait of a takeover remains for such restores.

**Not covered.** With all 64 suspensions of a shard in use, `garbage resume` cannot take one over, and searches under the restore's own. The fence then ends only after that search. Restores take at most 49, so this
needs 15 killed `garbage resume` commands. That was [fixed later](resume-without-a-free-suspension.md).

## The last backlog of a disabled queue

One of 220 new combination seeds restored a file whose data had been freed, without any lapse. The restore checked the deliveries, a collector then emptied the disabled queue, and the restore's next request found
it off and empty. For such a queue it checked only the settings under its suspension. **It now repeats the check of the deliveries there in every case.** `RestoreNoticesTheDeliveryOfTheLastBacklog` stalls
the restore after each of its first 30 replies in turn, and fails without that.

## A killed restore's file that is deleted while the queue is off

One of 170 further seeds delivered a location 54.6 s after its last release, with a delay of 60 s. The location was queued, a restore created its file and ended without its final search, and the file was deleted
while the queue was off. That delete queued nothing, and the later `garbage resume` found no owner, so the first entry stayed with its old date. A restore that completes removes such entries by its list of created files.

No existing file lost data. A reader of the deleted file could, and so could a restore of a backup that has the file, since the entry was older than that backup's position.

**A command that has ended another command's suspension restarts the delay of every backlog, after its search and before it ends its own suspension.** A file that exists at the search loses its entry, and any other was deleted before the restart.

| Option | Result, by reading |
| --- | --- |
| A shard goes on queueing while it has a restore's suspension | Rejected. Users disable the queue in order to delete copies without freeing their data |
| Restart on a shard whose queue is enabled or off during the suspension | Rejected. The delete can be on another shard, and an interrupted `garbage disable` reaches only some |
| Restart at the takeover | Rejected. A file can be deleted between the takeover and the search |
| Remove all entries from before the suspension | Rejected. It leaks the whole backlog |
| Restart after the search, whatever the settings were | Chosen. It needs no evidence. Each such command postpones the backlog by up to one delay |

The restart drops the shard's timestamps, so the leader dates the backlog again. It also skips one sequence: the delivery then passes the position of each earlier backup, and `restore` refuses those without a clock.
The command is a `resume` with the reserved reason `restart-delay`, which release 0.2.0 and a shard below feature version 6 apply without effect. So the loss remains there.

Without the fix, one test in `tests/cluster/backup/test_restore_concurrency.py` got the delivery after 2.3 s of a delay of 3 s, and another restored a freed file. The combinations' check that an empty batch omits no due location now counts from a restart.

## Two deleted copies

Each delete queued the location, and the first entry was delivered one delay after the first delete. The search that ends a suspension now keeps one entry of each location.

| Which entry stays | Result |
| --- | --- |
| One from after the suspension's start, as before | Not enough: both deletes came after it |
| The highest sequence | Right on one shard. Sequences of two shards do not compare |
| None, and a new command queues the location again | Not built. It needs a logged command, and a crash between the two steps leaks or repeats |
| The one with the latest timestamp; an undated one counts as the latest | Chosen. A timestamp is an upper bound of its entry's release, so the highest is a bound of both, even where the 2% rounding reverses their order |

Pages of the backlog now include the timestamps. A node of release 0.2.0 sends none, and the former rule then decides.

Both expected failures of `tests/cluster/backup/test_restore_concurrency.py` are ordinary tests now. The weaker test that accepted one late batch is deleted. The delay's test measures the time until the
delivery, and no longer reads once within the delay, which a slow host could fail.
