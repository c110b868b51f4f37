# fsspec's rm deleted files that it was not given

Found by the client tester, a model.

**Symptom.** `rm("/run/*/")` deleted plain files. A repeated `rm("/image[1].jpg")` deleted `/image1.jpg`, and so did the first
with `maxdepth`.

**Cause.** The trailing slash was stripped before the expansion, the path with `maxdepth` used fsspec's own expansion, and the
existence of a path decided whether brackets were a pattern.

**Fix.** `rm` and `mv` share one expansion. It obeys the slash, and expands only components with `*` or `?`.

**Test.** `test_repeated_rm_removes_only_what_is_named`.

**Cost.** `rm("part-[0-3]")` now needs `glob`. A missing name that contains `*` or `?` is still a pattern: nothing tells the two
apart.

With Debian's fsspec, whose `glob` has no `maxdepth`, `rm` of a pattern with `**` also deleted deeper files (a lead of a second
client tester, a model). The matches are now filtered: `test_rm_of_a_recursive_pattern_obeys_maxdepth`.
