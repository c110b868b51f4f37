# A restriction outlived its quota, or ended before it

Found by the history, lifecycle and caveats testers, all models.

**Symptom.** A deposed leader's late poll, or a migration during `clear`, enforced a cleared quota for 15 s. 15 s after the
owner's shard failed, a full directory took 20,000 creates.

**Cause.** A shard logged whatever a poll said, by path, and its only correction was an expiry.

**Fix.** A poll is now only a prompt. The shard asks the directory's present owner through a read barrier, one query at a time for
each path, and logs the answer for the partition versions that it had when it asked. It also asks after a second without a poll.
If the owner is silent, the restriction stays and refuses with `unavailable`. A held partition makes a poll's reply inexact, so a
cleared quota is polled until the migration ends.

**Other options.** A directory id and a version in each poll need a tombstone in each partition. And a partition does not know its
ancestors' ids, so it could not refuse a late poll for a former directory at its path.

**Test.** `LatePollDoesNotReviveAClearedRestriction`, `ShardThatGetsNoPollsAsksTheOwner`,
`GrowthIsRefusedAsRetryableWhileTheOwnerOfAFullQuotaIsSilent` and `QuotaThatIsClearedDuringAMigrationRestrictsNothing` of
`QuotaTest`. They replace `RestrictionExpiresWithoutPolls`, which asserted the bug.

**Cost.** One more call for each change of a restriction.
