# A recovery brought back a file whose data was freed, and did not name it

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** While the survivor was down, a file was renamed to another shard, deleted and collected. After the recovery it was live at its old
path, and the output named only `/`.

**Cause.** A shard delivers garbage when all its own voters have the delete. It knows nothing of the voters of the shard from which the file came,
and kept no record of what it had delivered.

**Fix, in part.** Each shard keeps its last 32,768 acknowledged locations. The command names each file that has one of those, or a deliverable
one, as `data_freed`. It warns if a shard has forgotten any, or if the survivor was no voter, for which no delivery has waited.

The file still comes back. Preventing that needs every shard to hold its garbage while any shard that has sent it a file has a voter down, and
fails for a survivor that was replaced meanwhile. I rejected that by reasoning, and did not build it. The file is not removed either, since it
may have been updated and renamed back, and its other locations are then the last copies.

**Test.** `test_revived_file_with_freed_data_is_named`.

**Cost.** Up to 512 KiB in each replica of a shard whose garbage is collected.
