# The cluster's time

## Problem

In 0.1.0 a client took the issue time of its writes from whichever node answered its route query. If that node's clock was more than five
minutes behind, the write was below the shard's watermark. If it was a day ahead, the leader refused the time as implausible. Both gave
`outcome_unknown`. And a watermark that had followed a majority's clocks forward refused all writes after their correction.

`tests/simulation/scenarios/clock_test.cc` has 16 cases, with offsets of 3 hours and 10 years in both directions. 14 fail on 0.1.0.

## Issue times

| Option | Problem |
| --- | --- |
| The client sends a write again under a new time if it is refused as expired soon after it was sent | "Soon" is measured by a clock. A client in a frozen VM would repeat a write whose result the shard has forgotten |
| The same, only after the first attempt | A delayed duplicate defeats it, and the first attempt may go to a follower |
| Lower the watermark, and remember the intervals of issue times that were forgotten | 0.1.0 recorded no intervals, and the real time reaches them later |
| A logical clock for each shard | A round trip before a client's first write to each shard |
| Clients take the median of three nodes | Three queries for each new client, and no help for a majority that is set back |
| One issue clock for the cluster, which never goes back | Chosen |

Only the last was built. It leaves the argument for at-most-once execution untouched, since no write is ever dated again and the watermark still
only rises. It rests on an asymmetry: an issue time that is ahead does no harm if all nodes share it. So nodes spread the maximum, and the
watermark votes could be deleted. Nothing new is stored. After a restart each replica raises the clock to its watermark plus the retention
period, which is also how a shard that 0.1.0 left with a watermark in the future recovers.

A forward jump makes the clients' copies obsolete. The watermark is the issue time of five monotonic minutes ago, and a client's copy is
valid for three, so a write has at least two minutes. A writer refreshes its copy after 90 s without waiting: 280 queries/s for 25,000
writers. A client that has not written for three minutes pays one round trip.

The watermark alone was not enough. If all clocks were over a day ahead for under five minutes, and all nodes restarted with correct
ones, a running client's writes were refused as implausible for three minutes. So replaying a batch also raises the clock to the batch's
wall time. That fails only if snapshots cover every such batch.

Two more cases remain. Each ends a write with `outcome_unknown`, and its reply corrects the client.

- The issue clock is ahead of the wall clocks, all nodes restart, and a new client gets its time before the logs are replayed.
- A host with several nodes restarts with its clock behind, cut off from the other hosts but not from clients. Its nodes confirm each other.
  Requiring a second failure domain would stop the writes of a shard whose majority is on one host.

## Wall time

Expiry needs the true time, and for it a maximum would let one clock end every certificate. So it is a median. The nodes of a host share a
clock, hence one vote for each failure domain.

| Source of the readings | Problem |
| --- | --- |
| The controller's leader, in its replies to reports | Requests must not need the controller |
| The controller's voters, directly | 1,000 connections to each |
| The voters of the node's own groups, and the next nodes by id | Chosen. Most of these connections exist, and the ring carries the maximum everywhere |

The estimate is an offset from the monotonic clock, so a step of the local clock rejects no ticket. Readings expire after 30 s. Otherwise
old readings of clocks that were years ahead would fail every handshake, and could never be replaced. With two failure domains a node
cannot tell which clock is right, and keeps the one that is nearer to its last estimate.

A domain first voted with its newest reading. In a cluster whose machines all name one rack, each node then believed only itself, and
`status` showed no skew. A domain now votes with the median of its readings.

A node first exited at once if its own clock was past its certificate's expiry, so one wrong clock could keep a node down. It now has 2 s to
hear from its peers. Without a limit, a node with a truly expired certificate would run on and serve nobody.

The first plan for tests on real processes was libfaketime. `ridgewayd --version` hangs under it, after a report of recursive calls of
`clock_gettime`, probably from jemalloc's initialization. `tests/shifted_clock` replaces it.

## Two clocks that disagree

A node broke a tie with its last estimate, which after a restart is its own clock. So with one of three nodes down, a node that started
with a wrong clock stored wrong `mtime_ns`, and neither node reported a skew.

| Option | Problem |
| --- | --- |
| Refuse writes during a tie | One wrong clock would stop clients |
| Always take the earlier, or the later, clock | Wrong for half of the faults |
| Use the clients' clocks | They are trusted even less |
| An estimate that two domains once agreed with, shared with peers; without one, the earlier clock unless it is behind the issue time | Chosen |

One case cannot be decided: all remaining nodes restart, and the wrong clock is behind by less than the age of the last write (at most
an hour plus the outage), or the issue time is ahead of both clocks. The nodes then agree on the earlier clock, and `status` warns of the other.

## An issue time that survives a restart

A step of all clocks that was corrected before any write left no trace in a log, so a restart set the issue clock back, and a running
client's writes were refused for three minutes. Raising the clock to each logged write's issue time would let a client move it by a day
with each write. Dating a write again would touch the argument for at-most-once execution. The controller now stores the issue time in the
cluster map whenever it has gained an hour.
