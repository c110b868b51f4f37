# The checker of wrong releases took two restored files for clones of an owner

**Found by** combination seed 130, after a change of the log had shifted its course. The product was right.

**How it showed.** "shard 1 has queued object 58, but ... has it". The object had lost its last owner at 12.2 s, and a sweep ran at 13.1 s. At 16.2 s a restore created two shared files with it, and the verification then dropped the queue's entry.

**Cause.** The checker excuses an object that a file gets without being the clone of an owner. One commit created both files, so each counted as the other's owner.

**Fix.** An object also counts as reused if it had no owner before that commit.
