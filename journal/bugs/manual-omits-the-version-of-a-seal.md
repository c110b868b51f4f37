# The manual omitted that a seal raises a directory's version

**Found by** a model as tester, whose checker expected an unchanged version after a seal and an unseal, and saw one that was higher by 2.

**Cause.** Both are applied as changes of the directory, and `docs/datasets.md` named only the updates of attributes.

**Fix.** The manual names them. The product is unchanged, so there is no new test.
