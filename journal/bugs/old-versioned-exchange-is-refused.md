# `import --update` refuses an exchange of locations in an old input with versions

**Found by** a model as tester. **Open.**

**Symptom.** A shard has forgotten a delivery, the input file is over an hour old, and its lines have a `version` and exchange locations. The import exits with 1, and leaves an empty `.ridgeway-moving-ID`. Nothing is lost, and the import succeeds after `touch` of the input.

**Cause.** The records of `PlanTemporaryOwners` have neither a version nor an `mtime_ns`, so `MayHaveForgottenLocation` refuses them.

**Not fixed.** `CreateTemporaryOwners` could clear `forgotten_release_time_ns`, since `CheckIsUpdatable` has checked the deferred lines. But a temporary owner is created without the line's version as a condition. If the file changes after that check, the owner stays with locations that no guard has dated. That was not shown to be safe, so the change was not tried.

**Test.** `test_old_input_with_versions_exchanges_locations` is expected to fail.
