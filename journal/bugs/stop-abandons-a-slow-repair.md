# A stopping node abandoned a slow repair, and exited with 0

A known issue of release 0.3.0, from [an earlier fix](stop-during-a-repair-and-replaced-segments.md).

**Symptom.** The last pass and its repairs had 25 s in all, because systemd and `cluster stop` sent SIGKILL after 30 s. A large state or a slow disk needs longer, and the memory was the last copy. Nothing but a log line showed the failure.

**Fix.** The 25 s now count from the last progress: a step of the pass, a repaired file, a pending comparison of states, or a snapshot that grows. After them the node names the files and exits with 1, and `cluster stop` fails.
The systemd unit has no stop timeout, and the command one of 24 hours. `admin check` uses the same progress.

Two simpler measures of progress would never end. The bytes written grow with each retry on a full disk, so a retry counts only beyond its largest size. Snapshots also go on under writes while a repair is blocked, so each replica's count only once unless it is being repaired.

**Cost.** A node whose event loop hangs now needs `systemctl kill` or `--timeout`.

**Still open.** A crash before the repair, and a disk without space for it on most replicas of a shard. `KnownIssueGracefulStopOfAllNodesWithoutSpaceForTheRepairLosesNothing` shows the second.

**Tests.** `GracefulStopCompletesASlowRepair`, `GracefulStopAbandonsAnImpossibleRepair`, `test_stop_fails_and_names_the_files_that_it_cannot_repair`.
