# Retry storms

## Problem

The first real `blip` (3 nodes, 25,000 clients, 60,000 requests/s) collapsed: 8.1 s to recover, and 10.9 attempts for each
answer. Its three generator processes were saturated too; the runs below have more. The client's defences had been tuned with one simulated client. With 25,000, the smallest window (4) still allows 100,000
requests in flight for each shard, and each client has too few requests to learn from.

All figures are single runs on a host that other work kept at a load average of 30 to 110. Take differences under 30% as noise.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The backlog was sent at 50 calls/s for each client, whatever the capacity | 1.25M requests/s offered to 3 nodes | Each new call takes two old ones along. Calls of the last second go at once |
| The timeout never grew without a sample | 7 attempts in a queue of 200 ms | It doubles with the shard's silence |
| Every second timeout caused a route query | 45,000 queries/s after the cut | Only after 0.5 to 2 s of silence, and with at most one repeat |
| A queue of 100 ms looked like an outage on 3 nodes | Probes took most of a one-core cluster | 300 ms, or 2 s after a late reply or a recent outage |
| Single requests were refused | 50,000 creates/s: 1.57 attempts each; 1.15 after this and the next change | Refuse only costly frames |
| A write that timed out went to a follower and back | 1.7M `not_leader` for 1.5M writes | Retry twice at a busy leader |
| A slow node's socket held seconds of requests | Goodput fell to 3,000/s of 20,000/s offered | Drop datagrams after 200 ms |
| Lost pings looked like blocked UDP | 8 nodes grew to 3.2 GB, probably of TLS connections, and goodput fell to 0. The host was also out of ephemeral ports then | Any reply during the probe refutes it |
| A late event loop ran all timers but read only 256 sockets | Found by reading; not measured alone | Timers wait while the poll is full, for up to 64 iterations |
| A new client finished every handshake that it had started, and sent every held query | Found by reading | Abandon them. 1.3 handshakes for each client remain |

## What each defence gains

Each was disabled by a local patch. Three nodes on one core, one shard, 25,000 clients.

| Disabled | 160,000/s after a cut: goodput | Attempts for each answer | Cut at 30,000/s: attempts | Failed requests |
| --- | --- | --- | --- | --- |
| Nothing | 81,000/s (64,000/s in another run) | 2.9 (3.8) | 1.14 | 9,100 |
| Dropping stale datagrams | 63,000/s | 3.6 | | |
| Pacing | 51,000/s | 8.9 | | |
| Timeout backoff, and the delay of route queries | 35,000/s | 9.0 | 3.83 | 96,000 |
| Backlog in shared frames | | | 2.76 | 43,000 |
| Outage detector | | | 1.31 | 1,700 |
| All of these | 26,000/s | 21.1 | 10.48 | 206,000 |

30,000/s was at or above that core's capacity. Goodput under overload exceeds the capacity because paced calls share datagrams.
Dropping stale datagrams is within the noise here; it matters for slower nodes. Without the outage detector fewer requests failed,
which led to its longer threshold. It stays for the attempts that it saves during a cut.

One run at 300,000/s with every defence gave only 11,000/s, at a load average above 100. The generators were probably starved, but
that was not confirmed.

Without follower reads, 250,000 lookups/s of one file gave 99,000 answers/s instead of 167,000, with late generators in both runs.

## Wrong guesses

- Runs that failed with "did not reply" looked like a bug in the ticket fetch. Two benchmarks of 25,000 clients had used up the
  host's 28,232 ephemeral ports.
- The write hold of a migration looked like a matter of pacing. At 50,000 single creates/s the leader was at 89% of its core before
  the copy began, so the hold's three commits wait behind clients' writes. The pacing was left as it is.

## Memory limit

A 60 MiB limit was exceeded by up to 30 MiB while the entries took 10 MiB. The rest was buffers: several copies of up to 4 MiB of
unapplied writes for each shard, and what arrives before the other leaders learn that a follower is full. With 1 MiB of unapplied
writes and a refusal that anticipates 375 ms of growth, the peak fell from 90 to 73 MiB, and limits of 128 and 256 MiB hold. The two
changes were not measured apart.

## The first seconds of a checkpoint

On a quiet machine, at 100,000 creates/s from 25,000 clients on 16 nodes, the slowest create of the first 2 s took 7.0 and 7.5 s,
although the directory was split in under a second. Every write that was sent before the split must return to the first shard for
its logged redirect. That shard stayed overloaded, with 142,000 redirects that each named 16 fragments and their replicas, and the
clients' pacers rose to 2 s.

| Change (one run each) | Slowest create | Timeouts | Goodput at 20x, 3 nodes on one core |
| --- | --- | --- | --- |
| Neither | 7.5 s | 322,000 | 68,600/s |
| Cache the table's part of a redirect for 1 ms, and cap all pacing at 0.5 s | 2.5 s | 148,000 | 50,000/s |

The two were not measured apart. The cap was kept for writes only, which are a sixteenth of an overload's requests. The limit of
500 ms is still missed. Untried: answering a duplicate from the retry table without a log entry, and redirecting a first attempt
without one.

With the cap on writes only, the full run's slowest create took 2.3 s. The goodput at 20x was not measured again.
