# A long backup fails while the trash is full (open)

Found by the tools tester, a model. The operations tester, a model, had seen backups of full nodes fail with no cause in the message.

A job wrote and trashed 8,000 files a second, so purges kept the nodes just below 85%. A backup that was slowed to 55 s failed. Its cut pins the purged trees,
which therefore free nothing, and each replica drops the cut at the limit of pinned pages. The message and `event=cut_dropped` now name the lack of memory.

Only the second of these options was coded:

| Option | Problem |
| --- | --- |
| Keep memory for cuts free of trash | It purges trees on a forecast, and no amount suffices for every backup |
| Let creates wait for the backup | With a cut that stays while it is read, the test's cut survived, but creates timed out with `outcome_unknown`. A slow backup would stop the cluster's writes |
| Erase purged trees from the cut | The backup would have a part of a tree that it had begun to read |
| Read the oldest trees first, and tell the replicas to release what was read | The most promising. It changes the walk's order and the cut's protocol, and helps only while the backup outruns the purges |

`BackupSurvivesPurgesOfAFullTrash` in `tests/simulation/scenarios/trash_memory_test.cc` is expected to fail. It checks that each replica
dropped the cut for lack of memory.
