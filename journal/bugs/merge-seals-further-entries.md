# `restore --merge` sealed a directory with entries that the backup lacked

**Found by** a model as tester.

**Symptom.** The writers of an existing directory got `EROFS` after a merge of a sealed tree into it, which printed nothing of the seal.

**Cause.** A restore withheld a seal only for missing entries.

**Fix.** A merge compares each tree's number of entries with the backup's, and warns instead of sealing a larger one. All entries of the backup exist by then, so equal numbers mean equal paths.

**Cost.** A merge of a backup with seals reads it once more. An entry that is added between the count and the seal is still sealed, and so is one in a restore with `--step`, which reads only a part of the backup.

**Test.** `test_merge_seals_only_the_trees_without_further_entries`.
