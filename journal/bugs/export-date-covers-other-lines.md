# An import trusted a date that was not that of its lines

**Found by** a model as tester, after [the fix for a copy](copy-of-an-export-imports-freed-data.md). Each case created files with freed data, with status 0.

| Input | Cause | Fix |
| --- | --- | --- |
| A file to which `export` had appended | The last export dated the whole file | A file with contents keeps its earlier export time, or gets none |
| A new export of a standby | The digits that mark an export's mtime were a constant | They derive from the cluster's hash seed |
| An export from after the backup, in a cluster restored with `--accept-freed-data` | The inherited time was the backup's | It is at least a delay before the restore |

**Cost.** Once a cluster has forgotten a delivery, another cluster's export creates only the files whose `mtime_ns` is later, unless the import has `--accept-freed-data`. A copy or another cluster gets the digits by chance once in 500,000.

**Still open.** No code was tried for these; each had an expected failure, except the fork. The [first](copied-export-with-a-future-mtime.md) and the [second](standby-refuses-its-source.md) were fixed later.

- A copied or piped line whose `mtime_ns` was in the future at the export counts once that time has passed. To trust no line of an undated export would refuse every `export | import` on a busy cluster.
- `restore --path` into a new cluster inherits no time. It would have to store settings, and a later restore of the whole backup would then not enable the queue.
- A cluster that 0.3.0 has restored, or that was restored below feature version 7, has no time. The only upper bound is the present, which would refuse every export for ever.
- A fork has the seed of its origin.

**Tests.** `test_appended_export_makes_no_earlier_line_current`, `test_import_refuses_a_new_export_of_another_cluster`, `test_import_refuses_a_location_that_was_freed_after_the_backup`.

**What the fix costs.** A model as tester restored a standby from a backup, and mirrored new exports of the original into it. After a rename of an older file the standby refuses the mirror, although neither cluster had freed anything. The refusal stays, because accepting another cluster's date lost data.
