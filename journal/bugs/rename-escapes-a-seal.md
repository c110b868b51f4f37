# A grant for only a sealed tree sufficed to unseal it

Found independently by two models as testers.

**Symptom.** A credential with write grants for the sealed directory and any other one renamed the tree there, unsealed it, changed it, and renamed it back. It could also create another directory at the path.

**Cause.** `unseal_tree` needs a grant for the present parent, and a rename only for the two paths.

**Fix.** The rename of a sealed directory needs the grant for its parent, as that of a quota's directory does. A sealed directory is a boundary, so its rename is always a transaction. The coordinator checks the entry that it has just locked, and logs an
ordinary abort. No apply changes, so no feature version is needed; a leader of 0.3.0 still permits the rename.

The other ways to free or take the path were closed already: a removal, the trash, a rename or a restore onto it, and a clone.

**Test.** `test_grant_for_a_sealed_tree_does_not_free_its_path` tries all of them.
