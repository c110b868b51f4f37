# A silent participant held up transactions that did not need it

Found by the namespace, overload and core testers, all models.

**Symptom.** Each retry of a rename above a paused shard locked the healthy ones for 200 ms. 5,000 renames into a paused shard
used up the source's limit of open transactions. A paused former owner blocked a rename. With stalled disks on one shard, each
attempt of a backup held all writes, and `--skip-unavailable` saved nothing.

**Cause.** A coordinator learned nothing from a timeout. Its probe ran only above two hinted shards, and was a read, which needs
no disk. It called every hinted shard, and the limit also counted writes that need no transaction.

**Fix.** A shard that times out is suspected until it commits an empty command. Renames into it are refused before they are
logged. Subtree transactions probe first, skip it, and commit if the others hold the whole subtree; if not, they ask all shards,
twice a second at most. A failed cut names the suspected shards, and a partial backup skips them after five attempts.

**Other options.** Probing before every transaction would remove that first hold, at one more round trip for each directory
rename. Not built.

**Test.** `TransactionProgressTest.RenameAboveASilentShardHoldsOtherWritesOnlyOnce` and the two tests after it.

**Cost.** The first attempt still holds its locks for one timeout.

**Cuts.** Each new coordinator of a backup still held all writes once. A cut's probe is now an empty command instead of a read, so no shard is pinned unless all
can commit (`CutLocksNoShardWhileOneCannotCommit`). That costs one more commit. The command also leaves a coordinator that is silent for a third of its timeout.
