# A recursive `rm` of a pattern moved only empty directories to the trash

**Found by** the client tester, a model.

**Symptom.** After `rm("/data/**", recursive=True)`, a restore from the trash returned no file.

**Cause.** The pattern also matches each file below a matching directory, and `rm` deleted those first.

**Fix.** A recursive `rm` without `maxdepth` omits the descendants of its other paths, as `mv` does.

**Test.** `test_recursive_rm_of_a_pattern_moves_the_files_to_the_trash`.

**Cost.** A missing path below another path of the list no longer raises.
