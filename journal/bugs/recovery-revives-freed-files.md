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

Two more cases took missing evidence for proof that nothing was freed. Both now need the flag.

- Releases before feature version 5 kept no list. A leader now logs `date_unrecorded_locations` once. If more sequences have left the queue than the
  list has, that command's time bounds the release of the others. Until then the time is unknown.
- No survivor knew that the queue was enabled, as a tester of the fix, a model, found. Absent settings now count only if a shard is online.

**Tests.** `RecoveryFreedFilesTest`, `RecoveryAfterUpgradeTest`, `RecoveryWithoutGarbageSettingsTest` and `test_file_with_freed_data_goes_to_lost_and_found`.

**Cost.** Up to 512 KiB in each replica of a shard whose garbage is collected, and 16 bytes in the command for each freed location. If there are
any, the offline shards' files are read at least twice. An idle shard beside a busy collector needs the flag even if its survivor is current.
So does a shard without a write since the upgrade, and a recovery of all shards with `--allow-empty` in a cluster that never had a queue.

**No survivor knows that it was replaced.** The delivery stops waiting for a voter that is down when another replaces it. If all other nodes
are then lost, the survivor's disk is the same as without the replacement, and the command took its old map for proof that it was a voter.

Its process does differ: it has never reached the controller. If that holds for every answering node, and the queue was ever on, the command now needs the flag. The
controller's recovery marks each group's voters as unconfirmed until its leader reports, so a second command or a restart does not hide that
(`RecoveryAfterReplacementTest`). The cost is a needless refusal after a power failure of the whole cluster. A threshold on the downtime was rejected, since
`admin remove` replaces a node within seconds.

**Open.** A survivor that was cut off or paused gets the same messages as one whose peers were destroyed at that moment. And one that was down when the queue was first
enabled has the disk of a cluster without a queue. Only a refusal of every recovery of the controller could cover those, and a flag that is always needed would also turn
off the refusals that rest on evidence. The second case alone needs a refusal only after a restart of all survivors, but also in every cluster that
never had a queue, whose documented procedure would then fail. That was not built. The expected failures are
`RecoveryAfterReplacementTest.KnownIssueSurvivorThatWasCutOffRestoresAFreedFile` and `ReplacedSurvivorTest.KnownIssueSurvivorWithoutGarbageSettingsRestoresAFreedFile`.

**An effect on an earlier reproducer.** The case in which `restore` left locations queued after a recovery now stops in its set-up, because its only survivor was down
when the controller was lost. A tester, a model that did not write the refusal, confirmed that it is right. With `--accept-freed-data`, that case delivered none of 100 live
locations in three runs; 95d95ac delivers all.
