# `quota ls` omitted a quota whose directory migrated

Found by the second history tester, a model.

**Symptom.** One listing in twenty was empty during repeated migrations.

**Cause.** It read the shards one after another, and no shard listed a quota between the commit of its source and that of its
destination.

**Fix.** A shard also lists the quotas of its prepared imports, and reports its count of migrations. The command repeats its pass
until no count has changed. After ten passes it prints all that it has seen, which lacks only a quota that evaded each of them.

**Other options.** A cut would be exact, but would hold all writes for each listing.

**Test.** `QuotaTest.QuotaIsListedBetweenItsSourceAndItsDestination` and `test_listing_has_the_quotas_of_migrating_directories`.

**Cost.** At least two passes.
