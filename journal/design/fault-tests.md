# Black-box fault test

## Problem

The promises span names (rename, `not_found` below a renamed directory), so a checker of single registers is not enough.
Linearizability over a whole namespace is exponential in the number of concurrent and unknown writes, and the simulator
needs a check in about a millisecond.

## Checker

One design was built, so these are reasons and not measured alternatives.

- Groups are derived from the history: each child of a root is one, and renames join them. Small trees and write-once
  names then need no separate checkers.
- A read, or a write that failed, is taken as soon as it is enabled. It changes no state, so the search branches only on
  writes. A history of 300 operations with up to 10 overlapping takes 0.6 ms to generate and check.
- A listing becomes one read for each listed and each omitted name. That is what "not a snapshot" permits.
- The workload stops writing to a tree with 8 writes in flight or unknown. No real run was undecided.
- A file's size is the value of its create, which updates keep. So the id of an entry from a create with an unknown outcome
  needs no state in the search.
- Where several errors apply to a rename, the model accepts each, as POSIX does.

## Partitions

All local nodes share 127.0.0.1, and their outgoing connections have arbitrary ports. Reading the ports from /proc would
miss reconnections, so each node runs with its own group id, and nftables marks its connections.

## Injected bugs against real processes

3 nodes, 2,000 operations/s, `--faults pause,partition,mixed,repartition`, one run each.

| Bug | Result |
| --- | --- |
| `skip_fragment_empty_check` | Not linearizable after 9 s |
| `read_ignores_intents` | 10 s: a listing omits a renamed file |
| `skip_prefix_lock` | 14 s; a node also failed an invariant |
| `drop_retry_table` | 21 s |
| `client_new_sequence` | 30 s: one create has two ids |
| `lose_migration_tail` | First round; nodes also failed an invariant |
| `skip_read_confirmation` | **Missed** in 65 s; see below |

A silently isolated leader steps down after the same 240 ms at which its peers elect, so two leaders hardly overlap.
Wrong guess: that mostly idle clients would reach a resumed leader in time. 27 pauses with them found nothing. What
works is a partition in which the peers get TCP resets: they elect in milliseconds while the old leader still serves.
With `--faults partition` the bug was then caught in the third round. The idle clients stayed, for their stale routes.

The bugs in syncing need a power loss, and those in voting an old disk or exact timing. They are left to the simulator.

## Failures of the unmodified system

No history was wrong, no node crashed, and every cluster recovered. No change to the system came from this test.

One run failed P4 after 43 rounds: a write took 538 ms while its directory was migrated. The 32-core machine had a load
average near 50, with about ten clusters and several builds on one disk. That round finished 2,357 operations and 9
partition changes instead of about 8,000 and 150, the controller's group changed leader with no injected fault, and
the nodes then took 0.5 s to stop. That points to a stall of the machine and not to the write hold, but it is not
proven: the run kept no history. The other six such rounds of the run stayed under 50 ms. The limit is unchanged; later
runs put the data on tmpfs to separate the two causes.

## Stalls

Median / longest over the rounds, in ms. The load average was 25 to 75 throughout.

| Setup | Kill | Pause | Partition |
| --- | --- | --- | --- |
| 5 nodes, tmpfs, 3,000/s, 15 rounds each | 36 / 47 | 247 / 307 | 297 / 359 |
| 5 nodes, shared disk, 3,000/s, 8 rounds each | 40 / 333 | 268 / 291 | 258 / 279 |
| 5 nodes, shared disk, 3,000/s, repartitioning, 6 rounds each | 56 / 329 | 284 / 315 | 317 / 355 |
| 3 nodes, tmpfs, `peak` at 100,000/s beside it, 6 to 11 rounds | 213 / 724 | 444 / 814 | 536 / 999 |

In a run of 17 kills on the shared disk with its history saved, the stalls at the time of the kill were at most 58 ms;
the longer ones, up to 120 ms, came before it or at least 0.5 s after it.

The last row misses the targets, and `peak` itself saw waits of 2.2 and 4.2 s. It says little about failover: the load
average was 70, the median lookup took 19 to 78 ms, and `peak` stalled for 149 ms at 60,000/s with no fault at all.
The stall at half of the capacity still needs a quiet machine.

## Open: long stalls under repartitioning

21 minutes of `--faults all` on 3 nodes and the shared disk passed: 261 rounds, 4.4 million operations, 7,380 unknown
outcomes, 28,314 partition changes, a write delay of at most 142 ms, and 119 MB of memory. But its stalls miss the targets.

| Run with `repartition` | No fault | Kill | Partition |
| --- | --- | --- | --- |
| That run, 37 or 38 rounds each | 44 / 336 | 136 / 1,198 | 322 / 3,628 |
| 5 nodes on tmpfs, the first 23 or 24 rounds each | 19 / 41 | 68 / 684 | 282 / 339 |

- The kills are not explained by the machine's load, since the rounds with no fault beside them are short. They get worse
  as a run goes on. Untested guesses: the restarted node answers slowly while it replays a longer log; or a write waits
  for a migration whose coordinator died.
- In the round with 3,628 ms, the logs show new leaders within 20 ms and a partition of 1.7 s. So that request waited
  for something other than an election, and for longer than the fault. The cause is unknown.

Next step: run `--faults kill,partition,repartition --history FILE`, and compare the slow operations' times with the logs.

## Thirty minutes

`--faults all` on 5 nodes and tmpfs at commit `e569e4e` passed: 363 rounds, 4,690,969 operations, 13,981 of them with an unknown
outcome, and 68,225 splits, migrations and merges. The longest write delay in a migration was 52 ms. The load average was 25 to 119.
The median and longest stalls were 80 and 684 ms for a kill, 292 and 747 ms for a pause, and 273 and 407 ms for a partition. Two
causes were found afterwards: see the last sections of `raft-failover.md` and `transactions.md`.
