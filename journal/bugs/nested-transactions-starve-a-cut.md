# Transactions below a path starved its rename, `du` and every backup

**Found** by a model as tester. Beside 16 threads that sealed and unsealed their own directories, the rename of an ancestor, `du` and `backup` each failed after 10 s. Updates of split directories did the same. 0.3.0 has it too.

**Cause.** A command that waits to lock a subtree sets a barrier, but only renames obeyed it. The other transactions overlapped, so no instant was free of locks.

**Fix.** Each write that may take a lock waits at the barrier: a rename, a removal of a directory, a change of a seal, and an update of a directory. Writes of files do not.
The tester also proposed to refuse younger subtree prepares below a barrier. That is not needed: each of those has a source, and the barrier and then the lock stop new sources on every shard of the subtree.

**Test.** `SealsBelowADirectoryStarveNeitherItsCutNorItsRename`.
