# A recovery put files with freed data online

**Found by** a model as tester, on the programs of 0.3.0. While the survivor was down, the shard's only directory migrated away, 50 of its files were deleted and collected, and then 36,000 further locations. The recovery exited with 0, and named the files only as `lost_and_found`.

**Cause.** The scan for freed files omitted lost+found, so that it would not move a file twice. The stale copies had just been moved there, so the shard seemed to have no file with a location, and did not need `--accept-freed-data`.

**Fix.** Without that option, the scan includes lost+found, and the shard stays offline if any file has a freed location or may have one. Before, a file that was known to be freed went online in lost+found with a line in the report. It now needs the option too.

Erasing the known files instead would keep the shard's recovery automatic. But a location in the list of deliveries does not prove that its file was deleted: a program may have reused an object id, or an earlier restore may have accepted it. The recovery would then erase a last copy.

**Cost.** One more run of the command, during which the shard stays offline.

**Tests.** `RecoveryOfMigratedFileTest`, `test_file_with_freed_data_goes_to_lost_and_found`, and the combinations' checker of freed objects, which no longer exempts lost+found.
