# Staging, garbage and forwarding in a migration

## Problem

The destination needs somewhere to stage entries, and the source must free its copy afterwards. A
partition is not a key range, so neither is a constant-time operation on a shared tree.

## Options for staging

| Option | Why not, or why |
| --- | --- |
| One tree for each partition | Activation and release are free, but split and merge move data |
| A separate staging tree, merged on activation | The hold grows with the partition |
| A storage generation in every key | Merging two fragments of different generations moves data |
| Stage in the shard's one tree, unreachable until activation | Chosen: split, merge and activation are one log entry |

The chosen option has one hazard: staged entries and garbage have the same keys as the live entries of
the same directories. Three rules exclude a collision. A shard imports one partition at a time. It opens
no import while it has garbage from a migration. A directory's keys change shard only by migration (see
`transactions.md` for carried directories).

## A wrong first design

The first chunk opened the import. Counterexample: attempt 1 is aborted, attempt 2 moves the partition,
and then the first chunk of attempt 1 arrives and overwrites live entries with old ones. Checking that the
destination does not own the partition is not enough, since it may have been merged or split meanwhile.
Now the destination opens an empty import first, and the source pins its tree only when a later log entry
proves that it still owns the partition. Chunks name that import's id. This costs one commit, outside the
hold.

## The walk runs on the event loop

A chunk of 256 entries takes about as long as a list page. A low-priority thread can starve on a busy
host, exactly when the balancer needs to move something.

## Forwarding records are keyed by directory id

Keyed by prefix, they go stale when an ancestor is renamed, and two stale records can point at each other:
`/a` moves from S to T and is renamed away, then a new `/a` moves from T to S and is renamed away. So a
request carries the directory id and hash of the route that it used, about 10 bytes. Versions come from a
Lamport clock that follows directories between shards, so a chain of records always ends.

The shard that holds a record retires it: it asks the target for the current routes, which include the
current prefix, stores them in the parent's entry, and drops the record. Having the new owner do this
needs a replicated list of former owners in each partition.

## A test that did not reach the hold's timeout

The scenario with an unresponsive destination expected the write within 150 ms, and still passed when the timeout went from 100 to
250 ms. It had cut the destination off after the last chunk was sent, so the handover simply completed. It now cuts it off before the
first chunk, requires an aborted migration, and allows the timeout plus 50 ms, as before.
