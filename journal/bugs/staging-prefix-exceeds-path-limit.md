# Any path with a clone's staging prefix could exceed the limit

- **Found by** a model as tester, on real processes.
- **How it showed.** A client created `.../notes.ridgeway-clone-yyy` with 4,123 bytes, and could neither look it up nor delete it.
- **Cause.** `GetCloneStagingAllowance` searched for the prefix anywhere in the path.
- **Fix.** It requires a whole staging name, as a component other than the last. A program that imitated one exactly still got the 40 bytes, so the client now grants them only below the staging directories of its own running clones. A shard cannot tell the two apart, and accepts both.
- **Test.** `test_path_that_resembles_a_staging_path_has_the_usual_limit`.
