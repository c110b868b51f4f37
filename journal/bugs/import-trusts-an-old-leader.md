# An import took an old leader's silence for no deliveries

**Found by** a model as tester.

**Symptom.** During an upgrade, the new command imported an outdated export with status 0, and its files had no data.

**Cause.** A leader of 0.2.0 lists no delivered location, and one of 0.3.0 does not report that it has forgotten some.

**Fix.** If such a leader lists fewer locations than it may have had acknowledged, the rest count as forgotten. They were released a delay ago or earlier. If the settings have ever changed, the delay may have been raised, so they count as released just now.

**Cost.** In that last case, an export creates no file without `--accept-freed-data` until all leaders are upgraded. A current listing still does, and a leader of 0.2.0 checks none of its locations.

**Test.** `test_import_refuses_a_delivery_that_an_old_leader_does_not_report`.
