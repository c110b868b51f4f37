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

A transaction with a begin entry takes three commits before the answer (begin, prepare, decide) and two after
it (resolve, and a share of a batched finish).

## A prepare must not wait for a migration's hold

At first it did. Histories from real clusters under constant repartitioning then showed directory operations that took
100 to 110 ms with no fault, which is the hold's timeout. There were two wait cycles. A hold waits for a partition's
intents to drain, while one of those transactions waits to prepare on the held partition. Or a handover's last chunk
waits for a subtree lock on the destination, while that transaction waits to lock the source. Now a destination's prepare
is refused at once and the client retries, and a subtree prepare cancels a handover in progress. It still does not cancel
a copy.

## A file's rename without a begin entry

Three commits in sequence cannot cost three creates, since each also has a message before it. So one had to go.

| Option | Verdict |
| --- | --- |
| Send the prepare while the begin entry replicates | The transaction's number and the source's attributes are known only at apply. A number that a deposed leader guessed would be reused |
| Let the destination's entry decide | The source stays locked until it hears of that, and the retry record is on the source |
| Prepare first, with no source lock, and validate in the deciding entry | Chosen: `OptimisticRenames` |

The client's write is logged once, together with the destination's intent id and the file's id and version. Apply runs it as any
write: retry table, locks, hold. Only where it would begin a transaction, and the file is unchanged, does it erase the file and
create a committed record. In every other case the leader aborts the intent and the write goes on as before, so there is no second
set of rules for duplicates and conflicts, and a file that changes constantly still gets renamed under a lock.

What keeps the invariants:

- An open transaction has no record, and "no record" means aborted. So the leader answers "pending" from memory until the entry is
  applied. A later leader has applied that entry or never will. A status query used to be a plain linearizable read, which a replica
  could finish as a follower; now it fails when the leadership ends.
- Numbers are never reused: each leadership counts from a random 62-bit start, above 2^63.
- An error from the destination is not an answer. The source was not locked then, and could have been renamed away and back. Such
  a rename takes the general path, so a failing rename costs one commit more than before.

The commits that follow were one call and one entry each. `CommitSender` holds them, while other renames are open, until the next
prepare or for 1 ms, so that they share its commit.

`scripts/time-features --section renames --entries 500000`, alternating, at load averages of 10 to 20. Each cell is the ratio to the
create of the same run.

| Version | p50 alone | CPU, 64 in flight | CPU, 512 in flight |
| --- | --- | --- | --- |
| With a begin entry (and batched commits, which that path never holds) | 3.3, 3.0, 3.4 | 5.1, 4.5, 5.4 | 4.4, 3.1, 4.2 |
| Without a begin entry | 2.4, 2.4, 2.3 | 4.0, 3.5, 3.6 | 3.0, 3.3, 3.1 |
| Also with batched commits | 2.4, 2.1, 2.2 | 2.9, 3.5, 3.3 | 3.0, 3.3, 3.6 |

The latency goal is met and the CPU goal narrowly missed. Batching gains nothing at 512 in flight, where the logs of both shards
commit without a break anyway. In that profile the log threads take 27%, TLS and TCP 19%, and all apply work 20%, of which Protocol
Buffers are about 4 points. Three entries on two shards leave little room under 3x.
