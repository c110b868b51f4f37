# A recovery's report did not cover old entries that were renamed into the shard

**Found by** the tools tester, a model. A tree of 1,000 old files was missing at both paths, and the report spoke only of later writes.

**Cause.** The source deletes a renamed entry, and forgets the transaction once the destination has committed it. No survivor knows of it.

**Fix.** The report's text and the manual state that loss, and advise a comparison with a backup. They cannot name the entries: that would need a
stored history of all renames on every shard, for as long as any replica lags.

**Test.** `test_report_covers_an_old_file_that_was_renamed_into_the_shard`.

**Killed recoveries.** The same tester saw files vanish without `entries_lost` when the command was killed and repeated under load. In 18 such rounds, 4 lost
8 untouched files without that finding. The directory of each had been renamed after the survivor stopped, so they are this case, and the kills lost no finding.
