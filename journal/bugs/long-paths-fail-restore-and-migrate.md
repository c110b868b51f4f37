# A quota with a long path failed `restore` and `admin migrate`

**Found by** the tools tester, a model, after a rename had taken the quota's directory above 4,096 bytes.

**Symptoms.** `restore` failed with `name_too_long` before the trash, in every attempt. `admin migrate` of an ancestor stopped halfway.

**Cause.** The client's quota calls ignored `allow_long_paths`. A migration names each nested partition by its path.

**Fix.** The quota calls honour that setting, and `restore` uses it. For a long path, a migration asks one shard after the other for its fragments.

**A failed attempt** only let the node accept the path, and the command then waited for its whole timeout: the cluster map omits long routes, so the node never
found the owner.

**Tests.** `test_long_paths.py` and `NestedMigrationTest.MovesFragmentsWithALongPathWhileAnotherShardIsSilent`.

**Cost.** Each search for such a fragment takes up to one request for each shard, and 2 s for each that does not answer.
