# `garbage resume` searched before the end of a fence if no suspension was free

Found by a model's reading of [the fence](fence-of-a-paused-restore.md).

**Cause.** With all 64 suspensions in use, the command could not take the restore's over, and searched under that. A paused restore could write between the search and the end of its fence, so its files kept their entries in the queue.

**Fix.** A full shard has suspensions of killed `garbage resume` commands, under which nothing is written. The command ends one of those first, with its own search, and then takes the restore's over.

**Test.** `ResumeTakesARestoreOverEvenIfNoSuspensionIsFree`.
