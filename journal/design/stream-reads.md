# Reading client connections from a job

## Problem

Frames of client TCP connections were handled as events: up to 256 KB for each of 256 connections in one iteration, after which the
jobs got at most 2 ms. The independent checker's flood of 12 KB updates from 200 clients starved datagrams and heartbeats.

## Decision

One job reads the readable connections round robin. Peer connections stay events.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Bound | A job | A byte budget for each iteration: the scheduler would not charge that time |
| Sockets that wait for the job | EPOLLIN is removed at the second event | Leaving it: 256 such sockets fill every poll. Removing it at once: two `epoll_ctl` for each request |
| A frame's arrival time | When it is read, as before | When its socket became readable: that can precede the frame's true arrival |

## Measurements

The checker's overload scenario, with 5 nodes and all clients on 3 cores of a shared host, alternately. With all cores, the old version passed its one run.

| | Before | After |
| --- | --- | --- |
| Longest small write during a migration, ms | 1,745, 1,824, 4,734 | 134, 301, 77 |
| Elected leaders, including those of startup | 21, 24, 26 | 16, 16, 16 |
| Shed requests | 75,537, 106,142, 105,349 | 172, 5,498, 496 |

The excess now waits in the TCP buffers, where the replica does not see its delay.

## Open: bulk writes are probably slower

All runs had 3 nodes on a busy host, where runs of one program differ by a factor of two or more.

- `ridgeway-bench load`: the median time rose by 11%, 25% and 9% in series of 8, 7 and 5 pairs, and fell by 25% in one of 2 pairs.
- 19 simultaneous pairs, throughput after / before: `create_many` 0.82 (0.58 to 1.19), `lookup_many` 1.14 (0.64 to 1.77). In the alternating
  series of 5 to 8 pairs, the ratio of the medians was 0.44 to 0.89 for `create_many` and 0.39 to 1.00 for `lookup_many`.
- Reading 16 records instead of one from each connection did not help (5 runs).

The cause is not known. Log syncs of a load rose by 8%. A larger share for the job was not tried.
