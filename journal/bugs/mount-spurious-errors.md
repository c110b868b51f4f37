# Calls by path on the mount failed beside other hosts

**Found by.** A model as tester, and a model's review.

**Symptom.** `chmod` beside appenders and `open` with `O_CREAT` beside a removal got `ESTALE`. An overwritten file took only 63 user attributes.

**Cause.** The mount relied on the kernel, which repeats a call once. Its hidden attribute counted toward the limit.

**Fix.** The daemon repeats an update, a truncation or a create until its timeout. The hidden attribute gives way to the user's. See [the rules](../design/mount-rules.md).

**Tests.** `test_calls_by_path_outlast_the_appends_of_other_hosts`, `test_creating_open_succeeds_while_another_host_creates_and_removes`, `test_overwritten_file_takes_all_user_attributes`.
