# A killed overwrite stays readable while a child lives

**Found by.** A model as tester.

**Symptom.** New readers on the writer's host get the prefix, and the first rename fails with `EIO`. Other hosts have the former contents.

**Cause.** The kill only marks the overwrite. The discard waits for the last descriptor, a publication, or an `open` for writing.

**Failed attempt.** The `close` of the last killed writer discarded it. A second model as tester then lost a job's whole output: its launcher had opened the log with `"w"`, and got `SIGTERM` before the job's first write.
That is worse, so the change is undone. A discard only after written bytes would still lose the output of a launcher that writes a header. The mount cannot tell whether a child will write.

**Tests.** `test_child_continues_the_overwrite_of_a_killed_launcher`, and the expected failure `test_killed_overwrite_ends_before_the_exit_of_a_child`.
