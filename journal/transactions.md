# One two-phase commit for renames, removals, migrations and cuts

## Problem

A rename across shards, the rename or removal of a directory with partitions below it, and the
handover of a migration must each be atomic while any leader fails. Separate protocols would each
need their own recovery.

## Decisions

**Presumed abort; a new leader aborts what is undecided.** Resuming the prepare phase would need the
discovered participants in the log, which costs one more commit for each level of discovery. An abort
is a logged refusal, and the client retries under a new sequence. Participants that nobody told find
out through a status query after 20-40 ms.

**The commit record names intent ids, not only shards.** The first sketch listed shards. Counterexample:
the destination commits, a client deletes the file, a delayed duplicate of the prepare creates a new
intent, and the status query still says "committed", so the file returns. With ids, that intent is not
in the list and is aborted.

**Subtree intents lock by path, one for each shard.** One intent for each partition costs a round for
each level of the tree and an entry for each partition. A path lock covers all partitions of a shard at
once. It is sound because a partition whose prefix is out of date always has an unresolved intent, and
that conflicts with the new lock. A prepared import is the exception, so it conflicts explicitly.

**A read that meets an intent computes its reply first and asks afterwards.** Asking first and reading
afterwards is right for a lookup, since the locked name cannot change. It is wrong for a list page: the
rename of `a` can commit and be acknowledged after the query, a later create of `b` can be applied, and
the page would show `b` without `a`.

**A directory that cannot be carried becomes a boundary when the transaction begins.** The alternative,
deciding at commit, gave the commit four cases. Now it moves one entry (a file, or a delegated
directory) or a small tree. An aborted rename leaves a harmless extra partition.

**Carried directories get new storage keys.** Entries are keyed by directory. If a carried directory kept
its key, it could arrive on a shard that still holds an unreclaimed copy of it from a migration, and the
reclamation would erase live entries. Options: refuse to carry while there is garbage (then a busy
shard makes a partition for each small directory rename); a claimed-keys set in the reclaimer (unbounded
work at the claim); a key separate from the id. The last costs a few bytes for directories that were
carried, and removes the case.

**A missing source still runs the transaction.** Linux resolves both parents before it looks for the
source, so `rename("/missing", "/file/x")` is ENOTDIR. Only the destination's shard knows that.

**Probing only above two shards.** A probe is a read round with no disk write. For a directory on one or
two shards it would add a third to the latency and protect no other shard.

## Cost

A cross-shard file rename takes three commits before the answer (begin, prepare, decide) and two after
it (resolve, and a share of a batched finish).

## A prepare must not wait for a migration's hold

At first it did. Histories from real clusters under constant repartitioning then showed directory operations that took
100 to 110 ms with no fault, which is the hold's timeout. There were two wait cycles. A hold waits for a partition's
intents to drain, while one of those transactions waits to prepare on the held partition. Or a handover's last chunk
waits for a subtree lock on the destination, while that transaction waits to lock the source. Now a destination's prepare
is refused at once and the client retries, and a subtree prepare cancels a handover in progress. It still does not cancel
a copy.
