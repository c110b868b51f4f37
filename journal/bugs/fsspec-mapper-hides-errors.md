# A mapper's `clear` succeeded in an outage

**Found by** a model as tester. `clear` removed nothing and returned, and `del` raised `KeyError` for an existing key.

**Cause.** fsspec's `FSMap` suppresses every error of those two removals.

**Fix.** Over Ridgeway, they suppress or convert only the errors of a missing key. The class is adapted, because `fsspec.get_mapper` constructs it directly.

**Test.** `test_mapper_reports_a_refused_removal`.
