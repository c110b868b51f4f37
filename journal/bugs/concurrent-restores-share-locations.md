# Concurrent restores shared a location

With the garbage queue on, two restores of one deleted file to different paths both exited with 0, because each searched for owners before the
other created its file. Deleting one copy then freed the data of the other.

| Option | Result |
| --- | --- |
| Hold a suspension from before the search, and refuse if another restore has one | Not built. It also refuses concurrent restores of unrelated paths, which work today, and a killed restore blocks all others |
| Search again only if another restore's suspension exists | Not built. A restore holds one only while the queue has its locations, and a short restore can start and end between two checks |
| Always search again after the creates | Chosen. The restore that finishes last finds both copies, suspends the delivery with `shared-locations` and fails with their paths |

The second search compares only restored locations and ignores paths, so a rename during the restore is no error. It costs one more walk of the
namespace for each restore with the queue on; that time was not measured.

That left two cases open: a copy that is deleted before the other restore ends has queued its location again, and the search finds one owner. A restore that is
interrupted does not search. `tests/cluster/backup/test_restore_concurrency.py` has the fixed case, which fails with release 0.2.0.

## The rule that closed both

A second search is evidence about one moment, and the delivery ran before and after it. Now **a command ends only its own suspension, and only after a search that began after its last write.**
Every restore holds one from before its first create. The search looks for second owners first, and then compares the whole backlog with the files. A copy that is deleted between the
two steps is found by the first, or its location by the second. A killed restore leaves its suspension, and `garbage resume` makes the same search.

| Option | Result |
| --- | --- |
| Restores exclude each other | Not built. Overlap is a property of locations, so all restores would have to, and a killed one blocks the rest |
| One shared suspension, ended by the last restore | Not built. Nothing can tell which one is the last without a list of running restores, which is the same bounded table |
| A suspension for each restore | Chosen. It replaces three kinds of suspension and two final searches, and needs no new command, so it works with nodes of 0.2.0 |

`garbage resume shared-locations` had the same fault: a restore could find copies and set that suspension between the search and the resumption. So a command that ends a foreign
suspension first replaces it by its own, and searches then.

**A paused restore looks like a killed one.** `--merge` must end the suspension of an earlier attempt, and only a fence in each create could stop that attempt for certain. Instead it checks its
suspension before a batch, once a second, and the successor waits 2 s before it searches. A batch that was already sent when the process paused can still arrive; the restore then fails and says so.

**The 64 suspensions.** Restores take at most 48, which leaves room for a recovery: its suspension is not refused at apply time, but silently omitted. Further restores wait while suspensions end.
If none ends for 5 s, they share `restore-overflow`, which only `garbage resume` ends. Before, 23 of 90 concurrent restores failed; now none does.

**A wrong guess.** The first draft dropped the list of created files, since the final comparison seemed to cover it. In 2 of 90 combination seeds a location was then delivered before its delay: the restored
file was deleted while the queue was off, so nothing replaced the old entry. The list is back, and it also saves a walk in the common case.

The cost: no garbage is delivered while any restore runs.

## Two cases that stayed open at first

**The batch of a paused restore.** A restore that is paused within a batch sends the rest when it continues. In one run, that created 3,328 files whose data had been freed after a takeover.
The test had been loosened to accept one batch, which hid a loss. Its strict form came back as an expected failure. It now pauses the restore within a batch, so its result does not depend on timing.

| Option | Result |
| --- | --- |
| After a lapse, delete the files of the unconfirmed batches by version, and release no location | Rejected, by reading. A reply that is read after the pause does not show whether its create was applied before the takeover. If it was, the successor has found the file, removed its location from the queue and reported success, so the delete would lose an intact file. One delivery of any other location would trigger that |
| Delete only the files whose locations were delivered | Not possible. A queue keeps the position of its deliveries, and no delivered locations |
| Check the suspension before each create | Narrows the window to the creates in flight, and costs a round trip to all shards for each |
| Print the paths that were created since the last confirmed renewal | Not built. It is safe and shortens the operator's verification, but the files stay |
| Each create names its suspension, and a shard that lacks it refuses the create | [Built later](fence-of-a-paused-restore.md). It needs a new field in a logged write |

`test_replaced_attempt_fails_and_keeps_the_intact_files` has the case that rules out the first option.

**Two deleted copies.** Each delete queues the location. The search of `garbage resume shared-locations` removes only the locations of existing files, so after both deletes the first entry stays, and is
delivered one delay after the first delete. The guess was that this needs two shards. With a delay of 6 s and deletes 7 s apart, the location was delivered right after the resumption, on one shard as on two.
That search [now keeps](fence-of-a-paused-restore.md#two-deleted-copies) only the newest entry of each location.
