# A recovery did not report lost writes to the trash

**Found by** the tools tester, a model.

**Symptoms.** `recover-shard` printed "owns no directory", although it had lost acknowledged updates of trashed files.

**Cause.** The report omitted all partitions in the trash, since every shard has the root of its own.

**Fix.** If one of them has entries, the report has the time of loss and lists "the trash". Its JSON has `has_trash`.

**Test.** `test_report_names_the_trash_of_a_shard_without_directories`.

**Cost.** None.
