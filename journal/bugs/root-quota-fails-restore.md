# A quota of the root failed the restore of the trash

**Found by** the tools tester, a model.

**Symptoms.** `restore` failed with `quota_exceeded`, although the live entries were within the quota of `/`. The half-built trash then blocked all creates.

**Cause.** The restore set the quotas of the live entries, and then built the trash in a directory below `/`.

**Fix.** It sets the quota of `/` after the trash. If the trash fails, it prints the limits and leaves them unset, so that `--merge` can resume.
A quota that the target's root already has still counts the trash while it is built: the restore lifts no operator's limit.

**Test.** `test_quota_of_the_root_does_not_count_the_restored_trash`.

**Cost.** An operator who gives up the trash must set that quota.
