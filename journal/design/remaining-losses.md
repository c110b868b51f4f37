# The known losses that remain, and why

Each known issue that can lose data or give a wrong answer was examined once more for release 0.3.0. [Imports](../bugs/imports-without-the-admin-role.md) and [cursors](../bugs/cursor-of-a-lost-history.md) have entries of their own.

## Fixed: the end of a killed restore's suspension below feature version 6

A shard at version 5 cannot restart the delay of its backlog, and the command went on regardless. It now keeps the suspension, and asks for the upgrade. It does so only if the queue has a backlog and a delay, and may have been off: its settings are
not the first ones. Cancelling the backlog, as a recovery does at that version, would leak it for good; waiting loses nothing. `test_suspension_stays_until_the_delay_can_restart` checks it.

## A stop before the repair of a damaged file

The only intact copy is in memory, so a crash loses it whatever the node does. That leaves the node that gives up 25 s after SIGTERM. systemd and `cluster stop` kill it 5 s later, so a node that never gave up would gain those 5 s.
A longer limit in the unit would hold up each shutdown of a host with a full or failed disk, where the repair cannot succeed, and the peers nearly always have the data. A loss needs damage on most of a shard's disks, no room to repair it, and a stop
of all those nodes against the warning of `status`. `KnownIssueGracefulStopOfAllNodesWithoutSpaceForTheRepairLosesNothing` shows it.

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
