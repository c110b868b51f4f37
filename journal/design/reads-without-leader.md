# Reads without the leader

## Problem

A paused leader held its shards' lookups for 250 to 650 ms, the time of an election. A prototype with real sockets, at 500,000
reads/s with one of 16 servers paused, had a p99.9 of 185 ms when reads needed the leader, and 4 ms when any two replicas could
confirm them.

## Options

| Option | Result |
| --- | --- |
| A shorter election timeout | Not tried. Hosts with a round trip p99 of 100 ms would elect without a fault |
| Leases on followers | Rejected: they depend on clocks |
| Followers compare log positions, and answer what no unapplied entry changes | Built |

The rule as first designed had three more parts.

- **A leader reports its commit position, and lowers the others' reports.** Left out. It only helps while the leader answers, and
  then the ordinary confirmation arrives as fast. A leader reports its last position like any voter, which is never less safe.
- **Only entries up to the largest report are checked for conflicts.** The follower is part of its own majority, so without the
  leader's report that bound is its last entry anyway. It checks all unapplied entries.
- **The follower with the shorter log sends its clients to the other.** That costs a round trip, and one node inherits all of the
  leader's reads. It also fires without a fault, whenever a request to a busy leader is overdue and an append is in flight. Instead
  the shorter log fetches the missing entries, once two reports in a row found it unchanged. The other follower sends them only if
  its last entry has the asker's current term, so they form an append that the leader could have sent.

A `decide` of a migration blocks all reads of the shard, not only those of its partition. The record's prefix can be outdated by a
rename above it, and the entry is unapplied for about a millisecond.

## Pacing

The same change sends every append to every follower, and limits read rounds to eight in a round trip. On 12 servers of 4 cores with
a round trip of 4 to 5 ms, `peak` for 20 s, one run each (p50 / p99 in ms):

| Rate | Before: lookup | Write | After: lookup | Write |
| --- | --- | --- | --- | --- |
| 192,000/s | 10.0 / 27.0 | 12.4 / 30.9 | 9.4 / 26.1 | 10.8 / 28.6 |
| 300,000/s | 13.8 / 38.8 | 15.5 / 41.9 | 12.3 / 36.7 | 14.0 / 36.2 |

A wrong guess: that rounds every 400 µs load such a network. Requests arrive there in bunches, so a node started only 900 to 1,200
rounds a second before the change too. The limit matters only at longer round trips.
