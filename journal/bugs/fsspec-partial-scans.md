# glob, find and walk returned part of a tree

Found by the client tester, a model.

**Symptom.** `glob` returned 18,539 of 50,000 files of a directory that was removed meanwhile.

**Cause.** Every `not_found` of a listing was ignored, also for the root and after the first page.

**Fix.** A directory is read as a whole or not at all. If a subdirectory is missing, its parent is listed again: that tells a name
that has gone from an ancestor that was away. The root's id is checked at the end.

**Other options.** A lookup of the root after each miss is cheaper than a listing, but the root may be back by then.

**Test.** `test_fsspec_trees.py`.

**Cost.** `walk` needs one more lookup for each directory. For a literal component after a wildcard, as in `*/model.pt`, missing
paths are looked up again between two checks of the root. A root that is away for both lookups, and back for both checks, still
goes unnoticed; listing instead would read whole directories.
