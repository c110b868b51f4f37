# A node that had not joined suppressed every critical alert

Found by the runtime tester, a model.

**Symptom.** With all members down and one empty node answering scrapes, no alert fired.

**Cause.** That node exports `ridgeway_shards 0`, so the metric was not absent, and no shard seemed to be missing.

**Fix.** The rule ignores the value 0. CI now installs promtool, without which the rules were untested.

**Test.** `alerts_test.yml`.

**Cost.** None.
