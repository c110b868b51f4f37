# An import created a file whose data was freed long ago

A known issue of release 0.3.0.

**Symptom.** An outdated input named the location of a deleted file. The shard had delivered over 32,768 locations since, so the import exited with 0.

**Cause.** The guard took the absence of a location from the remembered deliveries as proof that it was never delivered.

**Fix.** Each shard reports how long ago the newest location that it has forgotten was released. An input that was written later cannot list the deleted file. So a line gives a file new locations only with evidence: the input file's modification time, the line's `mtime_ns`, or a `version`.
Without any, the line only compares an existing file. A cluster that has forgotten nothing needs none. [Earlier](../design/remaining-losses.md#an-import-of-a-location-that-was-freed-long-ago) we had looked only for a date inside the input.

**The first fix was too strict.** It refused each undated line of a pipe, in any cluster that had freed 32,768 locations on a shard, and its message advised `--accept-freed-data`, which also ends the exact check. At a delay of 0, a busy shard forgets
a delivery within seconds, so it also refused a listing that had just been written. A pipe is as recent as a copy, which was accepted anyway. So a pipe, or a file of the last hour, now counts as a current listing. The hour is a choice, not evidence: it is measured when the command
opens the file, so the collector's progress during a long first pass changes nothing. Only an export, which the white space before its closing braces identifies, keeps the strict rule, since it is the input that names this cluster's deleted files.

**Not chosen.** An export could name its cluster and its time, which would let `export | import` into another cluster pass. But exports of equal trees would then differ, and programs compare them.

**Recipes,** at a delay of 0 beside a collector that freed 10,000 to 20,000 locations a second:

| Input | Result |
| --- | --- |
| A listing from a file, with `--mirror` too; `--update` and CSV from a pipe; lines with a `version` | Imported |
| `export \| import` into the same cluster, with `--update` or `--mirror` too | Imported, since the files have those locations |
| 1.5 million lines with a write grant, and 1 million with the admin role, while 140,000 and 70,000 locations were freed | Imported |
| Another cluster's export from a file, at once or with the collector stopped | Imported |
| The same from a pipe, or from a file that is older than a forgotten release | Refused |

**Cost.** The last row, and a listing in a file that is older than both an hour and a forgotten release. One more call to each shard.

**Still open.** The modification time is no proof. A copy, a piped listing, an export that a program has rewritten, or an input that was generated from an outdated catalog, is recent. So is an export that began before the release and ended after it. A leader of 0.3.0 reports no age.

**Tests.** `test_import_forgotten_deliveries.py`, with an expected failure for the copy.
