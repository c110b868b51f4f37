# The balancer forgot its cooldowns

**Found by** the storms tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A subdirectory returned to its former shard after 13 to 18 s | A split made a partition with a new id and no records | A new boundary inherits the records that covered it |
| A partition returned 19 s after the restart of one node | The records were in the memory of the shard's leader and the controller's | Each migration's event has the partition's records, and a new leader reads the events. The controller also keeps what the shards report |
| A failover undid a manual layout after 9 s | The same, for manual changes | Their events keep the directory |
| A rename of the parent did so after 7 s | The cooldown was keyed by path | It is keyed by directory id |
| The parent of a manual merge was split after 1 s | The cooldown was on the child | It is on the receiving partition |

**Rejected.** Matching the records of all ancestors at each move, as the tester proposed. After the root partition had left a shard, nothing at
all could have moved there for five minutes. Putting the records into the shards' state would have changed their log and snapshot formats.

**A regression.** At first the pieces of size splits inherited too. An import descends from its first shard, which then got under half of its share,
and 21 policy tests failed. Inheriting for one generation left one of them failing. So did an exception for emptier destinations, and a bound on
the parent's growth left four.

**Size splits, second attempt.** Inheriting until the namespace has grown 2, 4, 8 or 16 times failed 3, 3, 15 and 18 policy tests. Now only the moves during a
bulk import are exempt, which is a growth by ten size caps within 5 s. All policy tests pass, and the two `CooldownTest` cases that the regression's fix had loosened are restored.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A manually migrated partition returned after a restart of all nodes | The command's event did not name the source | It does |
| A hot split started just after `admin balancer off` | A node learned of it with the reply to its next report | The command waits until each node that is up has confirmed it |
| Queued moves undid an acknowledged `admin migrate`; a lead of a tester of the fixes, a model | The balancer learned of a command from its event, which follows the reply. And an action had the sequence of its round's end | The controller protects the directory from the command's start. An action has the sequence of its round's start |

**What remains.** During a bulk import, a subdirectory can return to its parent's former shard (`KnownBalancerIssueTest.BulkImportReturnsEntriesToAShard`).

**Tests.** `CooldownTest`, `NoHotSplitStartsDirectlyAfterItIsTurnedOff` and `SteadyGrowthReturnsNoEntryToAShard`.

**Cost.** About 25 bytes in an event for each record. `admin balancer off` takes up to a report interval longer. In a slower growth, the first shard can stay small for five minutes.

## Merged directories

**Cause.** The records stayed under the id of a directory that had no partition any more.

**Fix.** A merge copies them to the directory's one hash in the receiving partition, and its event names both, for a new leader of the controller. The planner checks
each piece of a split against the records of its own range, and no longer those of the whole partition.

**A failed attempt.** When these records bound every move, 30 small directories from one shard covered all ranges of their parent, and a saturated node got no
relief (`DoesNotKeepItsSiblingsOnAnOverloadedNode`). So urgent moves of a range ignore them (`KnownIssueReturnsToItsShardFromAnOverloadedNode`). A directory of several
fragments passes on nothing, since the parent of a series of checkpoints could then never move for its size.

A tester of the fixes, a model, found that a rename of the merged directory ends its cooldown (`KnownIssueRenameEndsTheCooldownOfAMergedDirectory`). No fix was
tried: the controller does not learn of renames within a partition.

**Tests.** `MergedDirectoryTest`, and the two cases of `CooldownTest` that merge. **Cost.** About 25 bytes in the event. A parent's move for size can wait five minutes.
