# Memory and disk limits

Release 0.1.0 refused creates near a limit, and bounded little else. Scripts against real clusters showed five faults:

- Each short-lived client left up to 2,048 retry records for five minutes, until a node with 2,001 entries refused creates.
- Each paused TCP reader held about 12 MiB of replies.
- Idle connections took every file descriptor under a low `RLIMIT_NOFILE`.
- A refused create was logged with all its locations. The log filled the disk, no snapshot fitted, and no delete committed.
- On a disk that another program had filled, lookups failed in some runs. The likely cause: a stalled leader handed over to a follower that could not sync its vote.

## Retry records

| Option | Problem |
| --- | --- |
| Evict the oldest records | A retry would not get its first result |
| Check the size on the leader, before the proposal | The size of a delete's result is known only at apply: 1 MiB of queued deletes can return over 100 MiB. A refused write also would not free its client's older records |
| One constant for each shard | Too large for a node of 128 MiB, or too small for a million clients |
| The leader logs the limit with each batch, and apply checks it | Chosen. A batch of 0.1.0 has no limit, so it replays as before |

A client's quota is a sixteenth of the unused part of the first half of the table, and at least 512 bytes. Killed clients therefore leave
less and less behind. New clients are admitted up to seven eighths. The node divides its budget among its shards every 125 ms; a
shard may use what the others do not, and always half of an equal share, so the sum can exceed the budget for a while.

A client releases its results when its writes to a shard are done and the results exceed 512 bytes. A release in the destructor was
rejected: it misses processes that exit without destructors, and a forked child would send it under its parent's session. The leader
collects releases for 20 ms, because a commit for each would delay the client's next batch. The client's own record must stay until
the watermark passes it, since a delayed duplicate could otherwise execute again.

Failure: deleting 400 files of 1,024 locations through a table of 256 KiB timed out in the simulator. About three results fitted in
each round, and the client's backoff grew with every round. Resending the oldest write whenever one ended still took 8 s for 6,000
large deletes on a real cluster. Now the end of a write resends the two oldest waiting writes, and a refusal does not shrink the window:
0.7 to 0.8 s.

Second failure, on full nodes of 160 MiB: a batch that deleted 6,000 files of 500 locations ended with about 1,000 timeouts in half of
the runs, and the resident size peaked at up to 174 MiB. The quota was then half of the unused part, so 5 MB of replies were queued at once
and the node closed the connection. The lost writes then went at 8 a second: each retransmission spent a token to ask a follower, and
did not get it back when the leader answered. Release 0.1.0 has that fault too. The token now lasts until the answer.
With both fixes, the peak was 153 MiB in three runs.

Nanoseconds for each write in a loop over the table alone, the best of four alternating runs on a heavily loaded machine (the worst
were up to three times these):

| Layout | One client, 2,048 in flight | 25,000 clients | 1M clients |
| --- | --- | --- | --- |
| 0.1.0: a vector of records with a string each | 73 | 49 | 321 |
| Two packed arrays; `flat_hash_map::prefetch` in place of a `find` | 43 | 70 | 340 |
| The same, and a short path for one record | 38 | 81 | 305 |
| The same, and the `find` again (chosen) | 36 | 45 | 275 |

Wrong guess: that the `find` in `Prefetch` was waste because `Observe` repeats it. It is the only way to learn the slot's address.
It is now skipped only when a group of writes starts and ends with the same client.

## Replies to slow readers

| Option | Problem |
| --- | --- |
| Only stop reading a connection whose replies are queued | Requests that were already read expand 500 times: 2,048 lookups return 28 MB |
| Keep its requests until the connection drains | A second queue in each replica, and a callback from the transport |
| Refuse its reads with `overloaded`, stop reading at 1 MiB, and close the largest buffers at the node's limit | Chosen. A live client retries by datagram |

With 150 paused readers and walkers on nodes of 128 MiB, the buffers held 3.2 MB, and the largest resident size rose from 61 to 65 MiB.
Another client read 28 MB in 0.15 s, against 0.11 to 0.15 s before.

Not bounded: the cache of client identities, which has one entry for each certificate that has connected. Queued requests point into it.

## Refusing a create without a log entry

`no_space` promises that the create was never applied, and a duplicate of its datagram can arrive after space has returned.

| Option | Problem |
| --- | --- |
| Log only the write's id | A blocking client still costs a 4 KiB block for each refusal |
| Log a fence: no create issued before time T executes | It depends on clocks, and refuses creates after space has returned |
| After its first `no_space`, the client sends `kCheckSpace` in place of each create | Chosen. No copy of it can take effect, so it needs no replicated state. In 40 s, 4.4M refusals left disks of 200 MiB half full |

That alone is no bound, since new clients, updates and failed deletes are logged too. The bound is that a snapshot must always fit.

## Space for the log and for snapshots

The fixed reserve of 64 MiB was smaller than a shard's snapshot, and was polled once a second. It now grows with the snapshots, and is
also polled after every 2 MiB of commits.

| Option against another program that fills the disk | Problem |
| --- | --- |
| Always keep a large spare segment | A commit that has failed is bound to its offset in the current segment |
| Delete a preallocated file at the first `ENOSPC` | The other program takes that space too |
| Truncate that file by the size of the failed write | Chosen |

Four creators and two updaters on disks of 400 MiB kept the usage below 290 MiB, and deletes took at most 70 ms. The level changed 44
times in 30 s on one node, because each compaction frees space; that is harmless, but noisy in the event log.

Deletes are never slowed down for a running snapshot. A stream of them that outruns compaction can use the space that the snapshot
needs, and the node then stays at level 2 or 3 until the deletes have shrunk the state enough or an operator frees space.
