# A node without its identity discarded an intact log

**Found by** the tester of the documented caveats, a model.

**Symptom.** Two nodes lost `identity` and its copy, quarantined their logs, and the recovery lost 100 acknowledged files.

**Cause.** Only those two files had the ids. The salt in `log.manifest` and its copy was as irreplaceable.

**Fix.** Each checkpoint of the log has the ids, the salt and the block size, and can be found by the payload's checksum, which has no salt. A log
with a restored manifest counts as a copy, because nothing shows that its newest segment is there. A node with a log of an earlier release
and no identity exits. A quarantine renames a revoked identity after the log, or a crash would restore it as not revoked.

**Tests.** `FileDamageTest.DamageToBothCopiesOnEveryNodeLosesNothing`, the manifest cases of `LogDamageTest`, and
`QuarantineTest.RevokedIdentityOutlastsTheLog`. Four older tests expected the corruption, and now get it from a log that is beyond repair, or expect the repair.

**Cost.** About 35 bytes in each checkpoint.
