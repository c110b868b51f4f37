# The known losses that remain, and why

Each known issue that can lose data or give a wrong answer was examined once more for release 0.3.0. [Imports](../bugs/imports-without-the-admin-role.md) and [cursors](../bugs/cursor-of-a-lost-history.md) have entries of their own.

## Fixed: the end of a killed restore's suspension below feature version 6

A shard at version 5 cannot restart the delay of its backlog, and the command went on regardless. It now keeps the suspension, and asks for the upgrade. It does so only if the queue has a backlog and a delay, and may have been off: its settings are
not the first ones. Cancelling the backlog, as a recovery does at that version, would leak it for good; waiting loses nothing. `test_suspension_stays_until_the_delay_can_restart` checks it.

## A stop before the repair of a damaged file

The only intact copy is in memory, so a crash loses it whatever the node does. That leaves the node that gives up 25 s after SIGTERM. systemd and `cluster stop` kill it 5 s later, so a node that never gave up would gain those 5 s.
A longer limit in the unit would hold up each shutdown of a host with a full or failed disk, where the repair cannot succeed, and the peers nearly always have the data. A loss needs damage on most of a shard's disks, no room to repair it, and a stop
of all those nodes against the warning of `status`. `KnownIssueGracefulStopOfAllNodesWithoutSpaceForTheRepairLosesNothing` shows it.

Since 0.3.1 a stop has no time limit while it makes progress, and a repair [reuses the space of a corrupt snapshot](../bugs/full-disk-blocks-the-repair-of-a-snapshot.md). What is left is a disk that takes less than the state: it is overfull, has failed, or the state has outgrown the old file and the reserve.
No durable copy can then exist on that node. It could refuse to exit unless a peer has intact files. But a stop of all nodes would then never end, and the shutdown that follows it loses the same memory. Exiting with 1 and the file's name is the contract.

## A directory that enters a quota just before an outage

[An earlier entry](../bugs/quota-admits-directories-without-its-shard.md) has the argument. A healthy quota admits a directory of any size while it is below its limit. So the same creates before the same rename reach the same usage with no fault at all,
and withdrawing all allowances at each rename would tighten no bound. No data is lost.

## The `export` and `import` of 0.2.0

The servers cannot refuse them safely.

| Command | What a node sees | A refusal would also stop |
| --- | --- | --- |
| `export` | The requests of `walk`, from a client that asks for no attributes | Each job of 0.2.0 that lists a dataset with modes or links, which compatibility requires to work. `backup` has requests of its own, and is refused |
| `import` | Plain creates. The command has dropped the fields before it sends anything | Each create of 0.2.0 |

`garbage enable` marks the files that such an import has left unmarked, and `admin check` names them.

## Not a loss: seed 11 of `GenerallySlowDisksMoveNoReplica`

It fails in 1 of 40 seeds, and CI does not run that one. No replica moves. The controller hands its leadership over during the fault, and the new leader counts the 30 s of a shared fault from 0. So that warning comes just after the test looks for it,
while another warning already names six slow nodes. Passing the count on would need it in the cluster map or in each report. The test and the product are unchanged, and the delay is a known issue.

## Reconsidered for 0.3.1

### An import of a location that was freed long ago

A fresh location and one that was freed before a shard's last 32,768 deliveries are the same two integers, and the input has no date. To tell them apart, the cluster must remember every location that it has ever delivered.

| Option | Why not |
| --- | --- |
| Keep all | 8 bytes for each at best. At 150,000 deletes of locations a second, that is 100 GB a day for each replica, for ever |
| A filter of fixed size | It fills, and then refuses every import |
| The highest freed object of each server | The storage servers choose the ids, in no order. Inode numbers and random ids would be refused |
| Refuse each import once a shard has forgotten anything | Every import into a cluster in use would need `--accept-freed-data`, which also ends the exact check |
| A date in an export | It covers no CSV file or catalog, and makes exports of equal trees differ. `backup` and `restore` are that format, and refuse by age |

The storage server knows whether the object exists; Ridgeway never talks to it. So no exact check exists. The import now [requires a date](../bugs/import-of-a-forgotten-delivery.md) that is later than the forgotten releases, which leaves only the inputs whose date is wrong.

### Restores and recoveries below feature version 6

A cluster stays at version 5 so that it can return to 0.2.0, so it logs nothing that 0.2.0 would apply differently.

- **A paused restore has no fence.** A fence is a condition that each replica evaluates when it applies a create. A check on the leader alone is missing whenever a node of 0.2.0 leads. And no check in the command helps, because the pause can follow it.
  The restart of the delay after a killed restore is a logged change too; the command keeps the suspension instead, where the case can occur.
- **A recovery names no uncertain write, and drops the backlog.** The paths could travel in the probe's reply if the survivor runs this release. They would be lost if the command is interrupted after it has reformed the group, and a survivor of 0.2.0 sends none.
  So the list would be complete only sometimes, and the backlog would have to be dropped anyway, since only a logged marker keeps a later leader from delivering it. That partial fix is possible, and was not built.

Refusing both commands at version 5 would take the tools for a disaster away in the middle of an upgrade. Both cases end when the upgrade completes.
