# A partial backup lacked acknowledged renames, and did not say so

**Found by** the backup tester, a model. The source's shard of many renames lost its majority. `backup --skip-unavailable` then lacked 14 of
5,097 files of the healthy destination, and named only the source.

**Cause.** A cut ignores the intents of a skipped coordinator, which may have committed and acknowledged them.

**Fix.** The audit of each shard lists the directories of its intents, and the warning names them. The files cannot be included, since only
the lost shard knows whether the renames committed.

**Test.** `test_partial_backup_names_the_destination_of_undecided_renames`. It needs a rename in flight, so it shows the old bug in most runs,
not in all. The fix has no cost.
