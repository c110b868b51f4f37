# Review of clones, the sweep and the import guards

A model that wrote none of d57b886c read it, and ran the programs of 1c34a510 on local clusters of three and five nodes. The goal was to free a live location or to change a sealed tree.
No test changed a sealed tree, and the clone and the sweep alone freed nothing that a file had. Each loss needs another command that creates a file with an existing location, or loses a mark.

## Losses

All were reproduced. The table describes 1c34a510; the README's known issues list those that are still open.

| | Steps | Result | Cause |
| --- | --- | --- | --- |
| 1 | Export `/v1`, clone it to `/v2`, remove `/v1`, import the export with the admin role, and remove `/v1` again. Or move a location of `/v2` to a new file with `import --update`, and delete that file | The queue delivers locations that the other version has | The import searches for other owners only if its input has a mark, so its files stay unmarked |
| 2 | Pause an import, end its suspension with `garbage resume`, let a collector free a location of its input, and continue it | The import creates the file, and exits with 0 | After a lapse, the guard repeats only the check of a backup's age, which an import turns off |
| 3 | With the queue off, restore a backup that predates a clone. Or, if the queue was never configured, recover a shard from a replica that predates it | `delete` returns a location that the clone has, which the manual lets a program free | Both commands then omit the search that marks owners |
| 4 | Import a new export of a clone with the command of 0.2.0, and remove the imported tree | The queue delivers the source's locations | That command ignores `is_shared`, with a warning |
| 5 | Pause a sweep after its cut, run `garbage disable`, import a file with a candidate's location, and continue the sweep | The sweep queues that location | An import takes no suspension if the queue is off and empty, and candidates did not count |

## Smaller findings

- A rename of 0.2.0 from another shard onto a shared file returns that file's locations while the queue is on. The manual said that it never does. No program may free them in that state, so only the manual changed.
- A clone whose destination's parent is renamed or sealed meanwhile fails, and leaves its staging directory. Its error does not say so; the manual now does.
- The first clone raises the version of each source file, so fsspec's `ukey` and `checksum` of a sealed file change once. An open reader continues.

## What held

| Test | Result |
| --- | --- |
| 100 s of concurrent clones, sweeps, a collector, relocations under the seal, cross-shard replacements, migrations, splits, merges, removals, and restores from the trash. Clones and sweeps were paused or killed at random, staging directories removed, and one or all nodes killed 8 times | 260 clones and 296 sweeps succeeded, and 7,777 locations were delivered. No published version had one, and no sealed tree changed its names, sizes or times. One run |
| A create, delete or update in the staging directory of a paused clone | The clone fails with `version_mismatch`, and removes the directory |
| A backup or an export that predates the clone, with the queue on: `restore --merge` of a file and of parts, `restore --to`, `import --mirror` | All owners are marked |
| A recovery that loses the marks, with the queue on | It marks the files again |
| A recovery that brings back a clone of 10 or 50,000 files after their locations were swept, but not yet delivered | It moves the files to `lost+found`, and cancels the locations |
| 100 concurrent imports, each with one queued location | All succeed in 2.6 s, leave no suspension, and cancel all 100 locations |
| A sweep that is paused during a guarded import | The sweep fails |
| Appends, `touch`, `mv`, `rm` and `chmod` of fsspec in a sealed tree, and the mark together with another change | `read_only` |
| A delete and a relocation of a shared file by a client of 0.2.0 | `permission_denied` |

## Not tried

The mount, whose publication was only read. Network partitions, power losses, memory limits and quotas during a clone. A sweep of several rounds, a recovery during a sweep, and a restore in steps.
