# New boundaries starved the migration of their parent

Found by the core tester, a model.

**Symptom.** A partition of 2M files never migrated while a job published one large directory a second.

**Cause.** Each new boundary cancelled the parent's export.

**Fix.** It now sends the effect that a removal to the trash already used, which drops the subtree from the copy.

**Test.** `PublishScenarioTest.RenameThatMakesABoundaryDoesNotCancelTheMigrationOfItsParent`.

**Cost.** None.
