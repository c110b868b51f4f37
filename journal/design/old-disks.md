# Old disks

A replica that may have forgotten a vote or an acknowledgement must not count toward a quorum.

## Design

"Catch up from a leader, then vote" is not enough. The leader may be one that the replica helped to depose and then forgot,
so the leader must first be confirmed by a quorum without the replica. And with five voters, a forgotten vote may have gone to
a candidate that this quorum has not heard of. Pre-vote now makes each voter adopt the term before the campaign's, so a term
exists only after a majority has reached the previous one. That bounds forgotten votes by the leader's term plus one.

Recovery ends with two durable bounds instead of a copy of the log: an abstention term and a vote floor. The replica can then
acknowledge at once, and one mechanism also serves tombstones.

Options that were rejected:

- **A floor after every restart.** Safe even against unwitnessed rollbacks, but a follower that restarts just before its leader
  dies would refuse the only other voter, over an uncommitted tail.
- **Periodic position reports only.** An entry acknowledged between two reports could vanish unseen. The stamp is in every
  packet instead, about 15 bytes.
- **A "suspect" flag written on the first boot from a copy.** A crash before its sync loses it. Each group records the disk
  epoch (a hash of the file identity, plus the rollback count) in which it was complete, so a copy needs no write.
- **Discarding the log of a replica with a damaged snapshot.** That destroys a good copy of recent entries. It keeps the log.

## What the simulation found

The first 2,400 seeds (five nodes, three groups, 12 s of faults each) had 12 failing seeds, with two causes.

1. **A stale read, seed 220.** A restored disk named voters {1, 3, 5}. Nodes 3 and 5 had been removed and were being added
   again, so they answered with empty logs. "Every other voter has answered" held, with a floor of zero, and node 1 elected a
   leader that lacked committed entries. The wrong guess was that a tombstone matters only until the replica is created
   again. The floor now carries the voters at its position, and a replica reports it while its log is behind it.
2. **Orphans, 11 seeds.** A replica that was created by a message and restarted while empty knew no peer, and so never
   learned of its removal. It now records its creator.

After the fixes, seeds 100 to 4,899 pass. Injected bugs:

| Bug | Failing seeds of 120 | Failing scenario tests |
| --- | --- | --- |
| `acknowledge_before_sync` | 21 | 3 |
| `skip_read_confirmation` | 27 | 4 |
| `vote_from_old_disk` | 21 | 5 |
| `commit_old_term` | 0 | 1 |

Random faults did not reach the interleaving of `commit_old_term`; only its scenario test guards it.

## Open

- `RepeatedDiskDamageIsSafe` damages another disk as soon as the last one has its entries again, about 40 times in a run. The random runs restore copies only. Block-level rollback has a scenario test.
- Later changes: ../bugs/rollback-evidence.md, ../bugs/unwitnessed-rollback.md and ../bugs/vote-floor.md.
