# `mv` of a pattern with `**` moved entries and then failed

Found by the connector tester, a model.

**Symptom.** `mv("/v/**", "/v2/")` raised `FileNotFoundError` halfway.

**Cause.** The matches included the descendants of directories that had just been moved, and with a current fsspec `/v` itself.

**Fix.** A match below another match is omitted, and a final `**` stands for the children.

**Test.** `test_mv_of_a_recursive_pattern_moves_each_entry_once`.

**Cost.** None.
