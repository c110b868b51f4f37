# Renaming a quota's directory evaded the order of purges

**Found by** a model as tester of resources. A job renamed its directory, which had a nested quota, before each removal of 1 MiB. Another team's only tree, of 4 MiB, was purged, and the job kept all 70 of its trees.

**Cause.** A tree counts for the recorded quota directory above its former path, so each name of the directory had a share of its own.

**Fix.** A rename removes the recorded directories at and below its source, and records the quota above the source. The trash index measures the trees of a removed record again, so they count for that quota.
Whoever may rename a quota's directory has a grant for its parent, so the parent's quota is the team's.

Rejected without being built: one key for all former paths of a quota. A new quota at a former path would share it, and the snapshot would need the keys.

**Cost.** After an ordinary rename, a team's earlier trash shares with that of the enclosing quota, or with that outside all quotas, for up to 24 hours.

**Still open, by a reading of the code.** A shard that has trash of the directory but no partition of it takes no part in the rename, and keeps the former path.
Locations that were queued before a rename count only for their partition afterwards, and not for the whole quota.

**Test.** `RenamedQuotaTest.RemovalLoopSparesTheTrashOfOthers`.
