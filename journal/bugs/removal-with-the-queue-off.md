# An earlier entry freed a file that was removed with the queue off

A known issue, found by a model as tester after [an undone fix](killed-restore-frees-data-with-the-queue-off.md).

**Symptom.** Two files had a location, and one was deleted. A backup, `garbage disable` and the removal of the other followed. The backlog delivered the location, and a restore of the backup created the file with status 0.

**Cause.** The verification drops an entry only when it is due, and only if a holder exists then. A removal with the queue off leaves no holder. The check of a backup assumed that each of its files queues its locations later.

**Fix.** Two rules.

- `garbage disable` suspends the delivery, changes the settings, removes the locations of existing files from the backlog, and resumes. The shards keep the suspension of a killed command. Whoever ends it restarts the delay, since a file may have been removed before the search.
- If the queue may have been off since the backup, and a shard has delivered more since, `restore` compares the backup's locations with the delivered ones. It also refuses if a shard may have forgotten one of those. A backup now records each shard's backlog and `deliverable_end` for that.

The verification's rules are unchanged. The search is the one that `garbage enable` runs. It kept only the latest of two entries, even if a collector had read the earlier one, so an import then missed that delivery; a model as tester saw that in the code. From feature version 7 on it leaves such an entry to the verification.

| Rule in the servers | Why not, by reading |
| --- | --- |
| Any removal with the queue off restarts the delay of all shards | Steady deletes would stop the backlog for ever, and at a delay of 0 it protects nothing |
| A shard keeps the locations that it releases with the queue off, as holders | It cannot know when the other shards' backlogs end. Operators disable the queue when the collector is gone and memory is short, and the list would then grow without a bound. An old item would also hold the entry of a later, regular release, and leak it |
| A shard suspends itself at each change to off | After the `garbage disable` of 0.3.0, the backlog would never drain |

**Cost.** With a backlog, `garbage disable` holds it in memory and reads the namespace, after the settings have changed. If that fails, as on nodes that are too full for a cut, the delivery stays suspended until a repetition, which may need `--skip-check`, and which postpones the backlog by a delay.
A restore may read the backup once more. It refuses a harmless backup if the queue was off, and over 32,768 entries of a shard's earlier backlog have been delivered since.

**Still open.** See [the faults of this fix](disable-search-gaps.md), which also changed its costs.

**Tests.** `test_removal_with_queue_off.py`, with an expected failure for the open part, and `InterruptedDisableLeavesNoDeliverableEntryOfAFile`.
