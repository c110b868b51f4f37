# Backlogs of outages and overloads

## Problem

A cut of 6 s failed 1,000 to 4,300 requests, although the timeout is 10 s. After an overload, new listings and writes stayed slow until the
backlog had expired. Listings timed out in `peak`.

| Cause | Evidence |
| --- | --- |
| A call of an outage that found no frame to share was sent 100 ms before its deadline, so any queue failed it | The slowest request of each kind took 9,902 to 9,923 ms |
| Listings were refused by the delay of the socket, which they share with lookups. Retries were refused at 5 ms, the target of the send interval | By reading. The next run on 142 servers, with other changes too, had no failure |
| Retries and waiting calls kept the normal priority for 1.4 s, and writes always | Simulated listings 2 s after an overload: 2,400 pages/s at the normal priority, for 1,560 new ones |
| The send interval grew to 1 s for frames that were already full | Simulated batches 2 s after: p50 236 ms, and 3 ms without that interval |

## Decision

An overdue call has a second congestion window, and the replica serves it from a job with a small share. Reads are shed only by the
wait for their own job. The backlog of an outage is such a backlog: it first shares the frames of new lookups, and is then released by age.

Removed from the client: the outage's own list, its exemption from being overdue, its deadline margin and minimum age, the two overdue ages
that depended on the timeout, and the rule that retries replace first attempts. Added: the second window, the hold of an outage's backlog
with one timer for each queue, one overdue age, and the size of a small frame. Removed from the replica: three shedding rules with their
state, and the second target delay. Added: the two jobs, and the write backlog's poll timer and three bounds.

## Overload

Real nodes, open loop, 4 s at three to four times the capacity, then about 60% of it. Requests that start 2 to 3 s later, p50 / p99 in ms.
Single runs on a host that was also compiling. The runs before the change had higher rates and more clients, except for the creates.

| Load | Nodes | Normal | Before | After |
| --- | --- | --- | --- | --- |
| Lookups | 3 on one core | 1.4 / 4.3 | 137 / 1,095 | 1.0 / 2.5 |
| Listings of four pages | 3 on one core | 3.6 / 16 | 1,095 / 2,190 | 7.2 / 48 |
| The same | 3 pinned | 2.1 / 8.6 | | 3.0 / 68; full goodput in the overload |
| Batches of 100 lookups | 3 on one core | 1.0 / 3.3 | 1,302 / 2,190 | 4.3 / 29, and 31 / 126 a second later |
| Lookups over TCP | 3 pinned | 1.1 / 10 | | 1.0 / 3.0 |
| Creates | 3 on one core | 10 / 97 | 548 / 2,190, with the window alone | 163 / 2,008, with the job but no bound on the log |
| Creates | 3 pinned | 3.6 / 29 | 75 / 844, with the job but no bound on the log | 22 / 502 |
| Batches of 100 creates | 3 pinned | 2.1 / 13 | 211 / 2,190, likewise | 63 / 194, and 137 / 1,095 a second later |

Only single lookups reach their normal latency. Another run of creates, at four times the capacity for 8 s, had 312 / 7,013 ms (692 / 9,395
before). A new call that becomes overdue unsent waits behind the whole backlog. Serving the newest first could starve the calls of an import.

| Rejected option | Result |
| --- | --- |
| Refusing late overdue lookups | The refusals took the spare capacity: 23,000 failures after a simulated cut, and 9,500 with silent drops |
| A least window of 16 under a send interval | Simulated batches of 2,000 clients: p50 684 ms, against 11 with 128 |
| Send intervals of at most 300 ms | Simulated lookups 2 s after: p99 201 ms against 2.4 |
| Full frames as forced retries | 2,000 clients sent 100,000 paths/s that were dropped |
| Send intervals from the wait of a TCP connection | Simulated p99 2 ms against 818, but worse on real nodes: p99 326 ms in the overload against 150 |
| All nodes drop the datagrams of the same clients, by a rank that rotates | Whole batches completed at 10,000 paths/s against 6,500, of about 300,000 answered. Probably the window cuts the batches too |

**Few whole batches complete during an open-loop overload, as before.** A client could hold a batch while an earlier one is overdue, but a
paused shard would then delay batches that do not use it.

## Outage

`blip --duration 18`. The generators limit these runs: each process has about 1,600 clients, and is 60% busy before the cut.

| Variant | Nodes, rate | Failed | Generator lateness p99, ms | Lookup p99 of `after`, ms |
| --- | --- | --- | --- | --- |
| Before | 6, 160,000/s | 0 | 365 | 1.6 |
| Seven old lookups in each new frame, and their answers open the window | 6, 160,000/s | 0 | 973 | 1.0 |
| The same (12 s of steal time) | 16, 420,000/s | 23,993 | 1,921 | 1,745 |
| Two in each frame, a hold, and timer buckets | 16, 420,000/s | 1; 106; 13,819 | 229; 350; 384 | 5.9; 27; 398 |
| Also one normal attempt (kept); twice as many generators | 6, 160,000/s | 0 | 0.25 | 5.5 |
| The same, with 16 s of steal time in each window | 14, 330,000/s | 97,197 | 6,073 | 5,369 |

Sorting the waiting calls by deadline took up to a sixth of a generator's CPU time, hence the buckets. The run with 13,819 failures had 2 s of
steal time. Nine tenths of them were writes that had been sent, probably to nodes without spare capacity. The oldest calls of a queue
therefore get one attempt at the normal priority.

## Cold start

A handshake takes 1.1 ms of a node's CPU time, and more of the client's. With almost no other load, 9,400 clients on 6 nodes took 3.6 s,
so 25,000 on 16 pinned cores cannot reach 2 s beside 70% load. They took over 10 s; 9.5 s with unpinned handshake threads; and 8.7 s if the
loop sleeps up to half of the time, which saturated the generators instead. Neither was kept.
