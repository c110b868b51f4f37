# A recovery brought back a file whose data was freed

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** While the survivor was down, a file was renamed to another shard, deleted and collected. After the recovery it was live at its old
path, and the output named only `/`.

**Cause.** A shard delivers garbage when all its own voters have the delete. It knows nothing of the voters of the shard from which the file came,
and kept no record of what it had delivered.

**Fix.** Each shard keeps its last 32,768 acknowledged locations. The first fix only named the files that had one, after the shard was online.
Now the reconciliation reads those and the deliverable locations from its cut, lists the offline shards' files in pages, and moves each match to
lost+found before any client can see it. The first fix also read the acknowledged locations before the queue, and could miss one that was
acknowledged in between.

A busy shard forgets locations within seconds, and the first fix warned whenever a list was full. Each acknowledgement now logs a time before which
its locations were released: the present one minus the delay. A file leaves its shard before another releases it. So the evidence is complete if
all forgotten locations were released before the survivor's last committed write. Otherwise the shard stays offline until the operator passes
`--accept-freed-data`.

Rejected by reasoning: erasing the file, since after an update or a restore with `--accept-freed-data` it may be the last record of other
locations; and holding all shards' garbage while any voter is down, which lets one failed shard fill the others' memory.

A shard that starts empty, or from a former voter, has lost its list too. At first only the command with `--allow-empty` warned of that, and a tester
of the fix, a model, hid the file with two commands. Such a shard now stores the time of its recovery as that of its forgotten locations.

**Limit.** Releases before feature version 5
kept no list, so a survivor that has been down since before the upgrade can still bring back such a file.

**Tests.** `RecoveryFreedFilesTest` and `test_file_with_freed_data_goes_to_lost_and_found`.

**Cost.** Up to 512 KiB in each replica of a shard whose garbage is collected, and 16 bytes in the command for each freed location. If there are
any, the offline shards' files are read at least twice. An idle shard beside a busy collector needs the flag even if its survivor is current.

**Expected failure.** `RecoveryFreedFilesTest.KnownIssueFileFreedBeforeTheUpgradeIsRestored` shows the limit above. It logs an acknowledgement in
the earlier format, and runs no earlier release.

**Open: no survivor knows that the queue was enabled,** as a tester of the fix, a model, found. The survivor's disk then equals that of a cluster
without a queue, so only a refusal of every such recovery could prevent it. The command warns that the garbage settings may be lost. The expected
failure is `RecoveryWithoutGarbageSettingsTest.KnownIssueFreedFileIsRestored`.
