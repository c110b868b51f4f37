# Three hosts with 32 nodes always had the warning of a shared failure domain

Found by the second operations tester, a model.

**Symptom.** The permanent warning hid the same one for a shard.

**Cause.** The controller's five voters share three domains by design.

**Fix.** They cause the warning only if one domain's loss would end their majority.

**Test.** `FormationTest.ExtraVotersOfTheControllerInThreeDomainsCauseNoWarning`.

**Cost.** None.
