# Commands reported success for entries that differed from their input

**Found by** a model as tester, on the programs of 0.3.0. The last two rows came from looking for the same mistake.

| What happened | Cause | Fix |
| --- | --- | --- |
| `restore --merge` skipped a file with another mode, owner, layout or user attributes | Its hash covered only the size, the time and the locations | It covers the attributes, except for the mark of a later clone |
| `export PATH` and `import` lost the attributes of `PATH` | The scan visited no root directory | The export starts with its line |
| `import --update` counted a link as an updated empty file | Only directories were refused | Any other kind is refused |
| A restore accepted a file that had gained an attribute | It compared as an import does, where an absent field keeps its value | It compares exactly, unless the backup is partial |
| `import` and `restore` only warned of a directory with other attributes | | That is an error, as for a file. Another time alone is still a warning |

A cut of a subtree does not have the entry of its root, which can be on another shard. The export looks the root up before and after it pins the cut, and starts again if the two differ.

**Tests.** `tests/cluster/backup/test_restore_fidelity.py`, and the last three of `tests/cluster/imports/test_import_export.py`.

**The root's line.** At first `export` printed it for every directory. That broke three of the testers' own scripts, which count the lines or read the first one, and so would have broken users' too.
It now has a line only if it has attributes, which is when an import would lose something that guards access. The time of a root without attributes is not exported, as in 0.3.0.
