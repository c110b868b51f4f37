# The search of `garbage disable` missed entries, and its failure stopped the delivery

**Found by** a model as tester, in [the fix for a removal with the queue off](removal-with-the-queue-off.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A live file's location stayed queued if a rename between shards replaced its other owner during the command. A later removal lost the data | An intent keeps the setting of its prepare, so it queued the location after the search had read the ends of the queues | Each search starts with a cut, which waits for the intents |
| Against nodes of 0.3.0 the command made no search, with the same loss after the upgrade | It required feature version 7 | It searches at every version |
| On full nodes under writes the command failed, and left the suspension. `--skip-check` then restarted the delay | The only search followed the new settings, and the nodes dropped its cut | A first search precedes the settings, and its failure ends the suspension. `--skip-check` restarts no delay |

The first search also protects a file that is removed while the command runs, unless its other owner goes during the command too.

**No rule in the servers.** The earlier entry rejects three. Two more, by reading: a shard that delivers nothing while its queue is off only postpones the loss to the next `enable`, and frees no memory. A verification of the whole backlog at the change needs the same cut as the search, and has the same window.

**Cost.** Two searches instead of one, and a cut before each, also with an empty backlog.

**Still open,** until [two](disable-fails-on-full-nodes.md) later [fixes](backup-with-the-queue-off.md). On full nodes under writes, the command needs `--skip-check`; 0.3.0 succeeded there, without a search. If only the second search fails, the suspension stays.
The data is freed if the file gets a queued location after the search, or the command is that of 0.3.0. A restore into a new cluster does not notice that.

**Tests.** `test_disable_finds_the_release_of_a_concurrent_rename_between_shards`, `test_disable_searches_the_backlog_of_old_nodes`, `test_disable_on_full_nodes.py`, and `InterruptedDisableLeavesNoDeliverableEntryOfAFile`.
CI met that case in the test for full nodes, which had allowed only a failure of the first search. It now accepts both documented states, each only with its message, as a model's review demanded, and still no disabled queue without the suspension after a failure.
