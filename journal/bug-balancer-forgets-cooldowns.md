# The balancer forgot its cooldowns

**Found by** the storms tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A subdirectory returned to its former shard after 13 to 18 s | A split made a partition with a new id and no records | A new boundary inherits the records that covered it, unless a size split made it |
| A partition returned 19 s after the restart of one node | The records were in the memory of the shard's leader and the controller's | Each migration's event has the partition's records, and a new leader reads the events. The controller also keeps what the shards report |
| A failover undid a manual layout after 9 s | The same, for manual changes | Their events keep the directory |
| A rename of the parent did so after 7 s | The cooldown was keyed by path | It is keyed by directory id |
| The parent of a manual merge was split after 1 s | The cooldown was on the child | It is on the receiving partition |

**Rejected.** Matching the records of all ancestors at each move, as the tester proposed. After the root partition had left a shard, nothing at
all could have moved there for five minutes. Putting the records into the shards' state would have changed their log and snapshot formats.

**A regression.** At first the pieces of size splits inherited too. An import descends from its first shard, which then got under half of its share,
and 21 policy tests failed. Inheriting for one generation left one of them failing. So did an exception for emptier destinations, and a bound on
the parent's growth left four.

**What remains.** A subdirectory that a size split cuts off can return once to its parent's former shard, which is the case that the tester saw.
The event of `admin migrate` does not name the source. That record is lost if the controller's leader and the source's leader
both restart, after a snapshot. A merged directory's records do not pass to its parent.

**Tests.** `CooldownTest` in `balancer_test.cc`. Its `ManualDeparture` and `PiecesOfASizeSplit` cases are expected to fail. Two cases at first passed with the fix disabled, since
no move was worth its cost. With more files, one then failed with the fix: a shard split a hot directory just after `balancer off`, which a node
learns only with its next report, and hot splits ignore cooldowns. That delay remains, and the test's set-up waits for it.

**Cost.** About 25 bytes in an event for each record.
