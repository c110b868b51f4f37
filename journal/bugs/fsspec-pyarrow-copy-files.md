# `pyarrow.fs.copy_files` succeeded and stored nothing

Found by the client tester, a model.

**Symptom.** With a full quota, a read-only grant or a cluster that was down, the call returned normally.

**Cause.** Arrow's `CopyFiles` waits for each asynchronous `close`, but ignores its status. A writer first contacts the service in `close`.

**Fix.** Importing `ridgeway.fsspec` wraps the two functions that `copy_files` calls. For a Ridgeway destination they record the errors of
`close`, and raise the first. An import hook does so if pyarrow is imported later.

**Other options.** A check at `open` cannot foresee a quota or an outage. A warning would still let a program delete its source. Patching from
the first `open` comes too late for that call.

**Test.** Both `test_copy_files_...` in `test_fsspec_pyarrow.py`.

**Cost.** The fix depends on two private names of pyarrow, which the tests check with the current release.
