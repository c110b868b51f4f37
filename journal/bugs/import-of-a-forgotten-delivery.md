# An import created a file whose data was freed long ago

A known issue of release 0.3.0.

**Symptom.** An outdated input named the location of a deleted file. The shard had delivered over 32,768 locations since, so the import exited with 0.

**Cause.** The guard took the absence of a location from the remembered deliveries as proof that it was never delivered.

**Fix.** Each shard reports how long ago the newest location that it has forgotten was released. An input that was written later cannot list the deleted file. So a line gives a file new locations only with evidence: the input file's modification time, the line's `mtime_ns`, or a `version`.
Without any, the line only compares an existing file. A cluster that has forgotten nothing needs none. [Earlier](../design/remaining-losses.md#an-import-of-a-location-that-was-freed-long-ago) we had looked only for a date inside the input.

**Cost.** Once a shard has forgotten a delivery, new files from a pipe need a recent `mtime_ns` or `--accept-freed-data`. An input file must be younger than about the garbage delay, on a shard that frees over 32,768 locations in that time. One more call to each shard.

**Still open.** The modification time is no proof. A copy, or an input that was generated from an outdated catalog, is recent. So is an export that began before the release and ended after it. A leader of 0.3.0 reports no age.

**Tests.** `test_import_forgotten_deliveries.py`, with an expected failure for the copy.
