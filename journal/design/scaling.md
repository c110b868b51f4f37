# Scaling on real machines

The results are in `docs/scaling.md`. This file has the choices and the bottlenecks. Every figure is a single run on virtual
machines whose speed varies by up to a factor of 2, so no small difference here means anything.

## Choosing the hosts

The plan was 30,000 requests/s for each core, so 128 server hosts of 4 cores looked ample for 6.4M/s. Wrong: the tunnel's capacity
belongs to the host, not to the core, and it falls with the number of peers.

| Server hosts | Nodes a host | Requests/s a host | Lookup p50 | Limit |
| --- | --- | --- | --- | --- |
| 6 of 8 cores, MTU 1500 | 4 | 67,000 | Overloaded | The tunnel's process at 88-97% of a core, nodes at 45-69% |
| 8 of 4 cores | 1 | 50,000 | 55 ms | The node, at 90% |
| 8 of 4 cores | 2 | 50,000 | 35 ms | |
| 8 of 4 cores | 2 | 75,000 | 175 ms | The host, 14% idle |
| 64 of 4 cores | 2 | 34,000 answered | 162 ms | Echo between servers at 40 ms, host 22% idle |
| 128 of 4 cores | 2 | 17,800 answered | 1.9 s | Echo at 49 ms, nodes under 50% |

Larger hosts would not have helped, and more hosts add peers. 6.4M/s was therefore never offered: half of it was an overload already.

## Why a lookup took 14 ms over a 2.5 ms round trip

The node's own histogram had 12 ms of it, so the time is in the confirmation round. I suspected BBR, the hosts' default, which paces
and shrinks its window. With `TCP_CONGESTION` set to CUBIC the median went from 8.5 to 7.4 ms at 16,000/s and from 31 to 19 ms at
200,000/s, but the bare echo between servers fell in the same proportion (5.0 to 3.8 ms, 9.4 to 4.7 ms), and the first runs had more
migrations. Inconclusive, so not adopted.

What I had missed: I measured the echo from a generator. Between two loaded servers it had medians of 3 to 13 ms and a p99 near 20 ms.
A read waits for the round in flight and then for its own. Leader leases would remove both, at the price of trusting clocks; a second
round in flight would remove part of the first, at the price of more packets. Neither was tried.

## The first shards all went to three nodes

During formation the controller's membership changes, to separate its failure domains, and with it the leader. The new leader had
reports from a few of 24 nodes, took the others as suspect, and created every shard on those few: 17 replicas on one node, and 1 at the
median. Rebalancing repaired that later. The first shards now wait until every node has reported. The next formations, of 8 to 256
nodes, had exactly three replicas on each node.

At 1,000 nodes in 20 domains the spread was 2 to 4 replicas.

## A hot shard could not shed its fragments

At 1.6M/s on 128 hosts, 3% of all requests timed out, and the share matched three hosts. A checkpoint sends 50,000 writes/s to one
host, twice what its tunnel carries. I first blamed route queries on the seeds; the counters showed 40,000 there and 5,000 elsewhere, too
few to matter. The controller's log had the cause: the split was made within a second, but 266 of its migrations were aborted because "the
destination did not prepare during the write hold", and 180 more found the destination still busy with such an attempt. The hold was 100 ms.
It has to cover the drain of the partition's transactions and a commit on the destination, over round trips of 50 ms or more.

The hold is now 250 ms. That costs 150 ms more for one partition's writes when a destination dies during a handover.

| `peak`, 128 hosts, 20 s | Failed before | Failed after |
| --- | --- | --- |
| 800,000/s | 4,258 | 3,026 |
| 1,600,000/s | 1,108,747 | 49,021 |

The second build also had seven unrelated commits, so the gain is not this change's alone. Checkpoint writes still take seconds at first.
Not tried: holding the reply to a hot sibling's `mkdir` until its fragments have moved, so that no writer starts on one host; and not sending
a write's first retransmission to a follower, which only sends it back (2M `not_leader` replies in the bad run).

## Stalls of seconds from a fault that takes 250 ms

With 25,000 clients and 256 shards, a paused host stalled a write for 8.4 s, and 1% loss a lookup for 1.9 s, while `verify`'s busy clients saw
at most 443 ms. Many maxima were near multiples of 2 s, the client's largest timeout. A client writes to a given shard about once in two minutes,
so one slow reply, from a checkpoint's start, was that shard's whole round trip estimate. The estimate now expires after 3 s, and the client's
estimate over all shards replaces it.

| Longest lookup / write | Before | After |
| --- | --- | --- |
| Paused host | 4.8 s / 8.4 s | 268 ms / 338 ms |
| Power loss on a host | 2.0 s / 6.5 s | 305 ms / 439 ms |
| 1% packet loss | 1.9 s / 4.2 s | 460 ms / 4.1 s |

The two runs also differ in the hold and in other commits. The last write figure is unexplained. That window followed a checkpoint's start, and
the estimate over all shards needs about 15 samples, or 8 s of one client's writes, to forget a slow reply; a cap on it is the next thing to try.

## Balancing 1,000 nodes

The first attempt proved nothing: 400,000/s is 0.004 modelled cores a node, a twentieth of the balancer's threshold. Reaching the threshold takes 8.4M/s,
which this network does not carry. But the model is what was wrong: a node at 400 lookups/s used 0.089 cores, 0.07 above idle, or 18 times the fixed cost,
and had about a quarter of a core to itself. So the costs got a factor, set to 50 here. Deriving it from measured CPU would make every
lightly loaded cluster look busy, since most of that time is wake-ups.

At that rate one frame in 32 is 12 samples a second, which is noise of 17% in a 3 s average. The sampler now aims at 500 samples a second.

`oscillate` was the wrong load too. By its Zipf weights the hottest directory gets about 3.5% of all requests, the share of 35 nodes, and most
directories have a few files. Two `lookup` runs on a small and a large namespace give a skew that can be split.

| Last 30 s of 90 | Busiest over the mean | Nodes above 1.25 | Least loaded |
| --- | --- | --- | --- |
| Reads charged to the shard's leader | 1.59 | 15 | 0.42 |
| Charged to the node that serves them | 1.48 | 5 | 0.80 |

The trace model had predicted 1.24. The busiest nodes of the first run turned out to serve 12,000 to 26,000 lookups as followers, beside their own
35,000. In the second run four of the five were on one host, where a shard had changed its leader several times. My unconfirmed explanation is that
its clients drifted between replicas faster than the 15 s cooldown let the balancer follow. Both runs had the low watermark at 1.1.

The leader's traffic under load is the reports of 1,000 busy nodes. `status` no longer copies their shard loads.

## Measuring a restart

My first criterion was "12M entries are loaded". One node had 11,998,348 and never passed, and others passed only when a migration took them over the
line. The figures in the manual wait for three loaded replicas that have a leader and have applied their logs.

## The second series: one node a host

It ran after the route feed, the fences, separate sockets for reads and writes, and two read rounds in flight. 128 hosts answered 3.17M/s
where they had answered 2.28M/s. The shape changed too, so that gain is not the code's alone.

### Whose limit is the tunnel's

Open-loop UDP echoes for 3 s at each rate; the table is in the manual. The limit is the host's CPU. One core completed 30,000 echoes/s with one
peer, 15,000 with 48 and 12,000 with 88, presumably because the tunnel batches for each peer. The fabric was not the limit: 48 pairs got 28,000
each, and 4 pairs 29,000. That excludes a shared limit only up to 1.35M/s. Two hosts of 8 cores did no better than those of 4, so I kept 4.

| 8 hosts, `peak` at 280,000/s | Lookup p50 / p99 ms | CPU µs an operation | Round trip from a generator |
| --- | --- | --- | --- |
| 1 node a host, chosen | 10.6 / 30 | 19.3 | 4.3 ms |
| 2 nodes | 11.5 / 26 | 26.0 | 3.7 ms |
| 2 nodes, `batching_interval_us` 500 | 19.3 / 61 | 24.6 | 7.1 ms |

Each row had its own hosts, and those of the last were slower. Ridgeway itself was not run on hosts of 8 cores in this series.

### Latency by shard

| Option | Problem |
| --- | --- |
| Classify each request during the run, as `isolation` does | The faulty nodes must be known in advance, and one run holds one fault |
| The ordinary histogram for each shard and window | 24 KB each, and thousands of them in each process |
| A histogram with 8 buckets an octave for each shard and window; `merge` groups them | Chosen. One more bucket increment for each request. A machine's result was 370 KB compressed, for 128 shards and 30 windows |

The generator's CPU for a lookup, in three alternating pairs on a busy host, was 14.3, 15.4 and 16.7 µs without the option, and 14.1, 15.7 and 17.4 µs with it.
The client stores the shard's id through a pointer while a completion runs, so no callback changed its signature.

### Why single writes take seconds

A temporary patch printed the attempts of the slowest writes. It showed two causes.

- Under 1% loss, the slowest were renames across shards, refused up to seven times at about 290 ms each. A lost segment between two nodes
  waits 200 ms for TCP, and the coordinator aborts after 200 ms. Seven in a row is too many for that alone; the shard was on a slow host.
- With or without a fault, attempts waited 0.5 to 2 s for their timeout. When a shard's estimate has expired, its first sample sets the timeout
  to three times that sample, and a saturated tunnel supplies slow samples. Two lost attempts at the cap make 4 s.

Either could be the earlier write of 4.1 s, which has no trace. Not tried: seeding a shard's estimate from the client's, and a coordinator's timeout above TCP's.

A checkpoint's start no longer times out at 2.4M/s, though 4 writes did at 3.2M/s. Each new directory was split within 0.21 s, as a hot sibling; the first one on that cluster
started at 1.6M/s. The traces of its slowest writes end in a redirect from the source shard, after two or three timeouts there.

### The shard that did not recover

Its leader and one follower were on the cut-off side, so its term never changed. After the heal the leader's node admitted 800 to 2,000 writes/s and
almost no lookup, while each client sent each write about ten times in its 10 s. The few replies from the leader were `overloaded`, which for a single create means
1 MiB of unapplied log. Migrations to the shard timed out, and the balancer kept choosing it, once a second, because it looked idle. The host
went from 62% to 85% busy, and its echo from 11 to 40 ms. It ended with the load. Whether the commit or the apply was slow is not known: those metrics were not recorded.

It did not reproduce on loopback: 3 nodes, one on a seventh of a core, 10,000 clients at 6,000 creates/s, and the other two paused for 6 s. The
backlog was gone within 6 s. So it may need the tunnel's delay, or its competition for the host's CPU.

One cause is fixed since: [retransmissions were logged again](retry-table.md#matching-replies-to-clients), and followers did not report a
queue in the log. A simulated test shows that fix; the large run was not repeated. Other candidates: a leader hands over when its unapplied log is seconds old, as it does for a stalled disk; a client paces a shard whose
leader is silent even though its followers reply (their `not_leader` resets the silence, so the timeout stayed near 150 ms); the balancer skips a destination that
has just timed out.

Also unexplained: about 1% of listings timed out without any fault. I suspect the hottest directory, whose pages are several datagrams each.

## Figures of the first series

These are from before those changes, with 2 nodes a host.

### The machines

Each host has 4 cores (AMD EPYC, varying by up to a factor of 2) and 16 GiB. Unless stated, a server host runs 2 nodes, and
there are as many generator hosts, with 2 processes each. Every figure is one run.

The network is a tunnel in user space. Under load it takes 1 to 1.7 of each host's 4 cores, on both sides. The "round trip"
in the tables is that of a bare UDP echo during the run, between a generator and a server, and between two servers. Idle, it is
about 2 ms at the median and 4 to 7 ms at p99. A lookup needs one of the first kind and one to two of the second, for its
confirmation. So the network alone uses up the p99 limit of 8 ms that `--round-trip-ms 3` gives.

### Scaling curve

`peak` for 20 s with 195 clients for each server host, by the commands in [benchmark](../../docs/benchmark.md#several-machines). The
namespace has 0.5M entries for each server host, and 200M at 128 hosts. CPU is that of the node processes, without the tunnel.

| Server hosts | Offered /s | Answered /s | Failed | Lookup p50 / p99 ms | CPU µs an operation | Round trips, p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 16,000 | 15,966 | 0 | 4.8 / 25 | 199 | 2.0, 2.0 |
| 16 | 32,000 | 31,947 | 0 | 4.9 / 22 | 198 | 1.8, 1.6 |
| 32 | 64,000 | 63,938 | 0 | 5.2 / 28 | 191 | 1.9, 2.0 |
| 64 | 128,000 | 127,969 | 0 | 4.8 / 22 | 189 | 1.6, 2.0 |
| 128 | 256,000 | 256,010 | 0 | 5.6 / 31 | 254 | 2.3, 2.0 |
| 8 | 100,000 | 99,975 | 0 | 8.1 / 37 | 54 | 2.9, 3.2 |
| 16 | 200,000 | 199,950 | 0 | 9.0 / 41 | 52 | 2.3, 2.7 |
| 32 | 400,000 | 399,811 | 0 | 12 / 60 | 51 | 2.8, 3.9 |
| 64 | 800,000 | 799,380 | 0 | 15 / 77 | 52 | 3.8, 8.0 |
| 128 | 1,600,000 | 1,592,478 | 0.15% | 22 / 292 | 57 | 5.3, 13 |
| 8 | 200,000 | 199,863 | 0 | 13 / 43 | 30 | 3.5, 4.4 |
| 16 | 400,000 | 399,656 | 0 | 18 / 68 | 30 | 3.2, 3.8 |
| 32 | 800,000 | 798,734 | 0 | 30 / 108 | 31 | 4.2, 8.2 |
| 64 | 1,600,000 | 1,592,882 | 0.06% | 45 / 224 | 32 | 14, 11 |
| 128 | 3,200,000 | 2,278,333 | 11% | 1,904 / timeout | 38 | 4.3, 49 |
| 8 | 300,000 | 299,699 | 0 | 19 / 60 | 23 | 4.3, 5.6 |
| 16 | 600,000 | 599,153 | 0 | 31 / 105 | 24 | 5.9, 7.5 |
| 32 | 1,200,000 | 1,194,715 | 5 requests | 55 / 310 | 26 | 9.4, 13 |
| 64 | 2,400,000 | 2,187,914 | 2% | 162 / timeout | 31 | 2.6, 40 |

The first five runs lasted 10 s, and those at 128 hosts used later builds. At 12,500 operations/s a host, the answers for each core of
node CPU at 128 hosts are 94% of those at 8. At 25,000 a host they are 95% at 64 hosts, and 80% at 128, in overload. That is not a curve
of capacity: the rate within the SLO is zero at every size, and the highest rate answered for each host falls from 73,000 at 8 hosts
to 17,800 at 128.

Two things limit the larger sizes:

- **The tunnel.** It carries fewer packets as a host has more peers. With 128 generator hosts, a server host saturates near
  17,000 requests/s, with its nodes at about 40% of a core. Without checkpoints (`release`), 128 hosts answered 1.59M/s of 1.6M
  with 0.005% failed, and 2.18M/s of 2.4M.
- **The start of a checkpoint.** All its writes, 3% of the total rate, go to one host until the directory's fragments have moved.
  If they exceed what that host's network carries, the migrations queue behind them and behind the clients' retransmissions. Its
  writes then take seconds, from 400,000 operations/s on, and every shard on that host suffers. A migration's write pause reached
  2.4 s in these overloads, against the [promised](../../docs/guarantees.md#p4-migration) 500 ms on healthy nodes. Creating the directory ahead of
  time and running `ridgeway admin split` on it would avoid the race; that was not measured here.

### 200M entries and 25,000 clients

256 nodes on 512 cores, with 512 more for the generators; `peak` at 800,000/s for 300 s. That is an eighth of the target, and a quarter
of the 3.2M/s at which the faults should be tested. The round trip from a generator was 2.7 ms, and 12 ms at p99.

The nodes used 83 cores and answered 799,492/s. 99,083 writes timed out, nearly all at the start of one checkpoint, and 2 lookups.
The final pass verified 10.7M names. Outside checkpoint starts and faults, the p99 of background lookups was 36 to 92 ms.

### Faults

#### Large cluster

The faults were injected into that run, for 6 or 7 s each. Two `verify` processes recorded beside it, and both passed: 640,000
operations, with 5,412 splits, migrations and merges. The figures are for the fault's 10 s window. The p99 is that of all background
lookups, since the benchmark does not separate the unaffected paths.

| Fault | Longest lookup | Longest write | p99 | Failed |
| --- | --- | --- | --- | --- |
| None | 138 ms | 215 ms | 32 ms | 0 |
| Power loss on a host | 305 ms | 439 ms | 35 ms | 0 |
| A paused host | 268 ms | 338 ms | 38 ms | 0 |
| 1% packet loss | 460 ms | 4.1 s | 41 ms | 0 |
| 13 of 128 hosts partitioned* | 8.1 s | 10 s | 1.6 s | 1 |
| One disk at 20 operations/s* | 193 ms | 298 ms | 55 ms | 0 |
| Power loss on the host that led the controller before the run* | 541 ms | 1.4 s | 82 ms | 0 |

The rows without * come from a second run, of 70 s and without `verify`, after a fix to the client's timeouts; the others were not
repeated. A partition of 13 failure domains can take two of a shard's three replicas, and that shard waits for the heal.

`blip` at 1M/s, before that fix: the rate was back at once after the 10 s cut, with 1.03 attempts for each answer. 551,000 requests
reached their 10 s timeout.

#### Small cluster, light load

12 nodes on 6 hosts of 8 cores, MTU 1500, round trip 2.6 ms. Two `verify` processes recorded beside `peak` at 10,000/s:

```sh
ridgeway-bench verify --faults repartition --duration 150 --rate 2000 --max-write-delay 1000000
```

Both passed: 557,000 operations, with 4,899 splits, migrations and merges. `admin check` passed afterwards. The limit on the write
delay is lifted because `verify` cannot know when a fault is active; without faults the longest delay was 58 ms.

| Fault | Longest stall |
| --- | --- |
| One host partitioned for 5 s | 464 ms |
| One host cannot send, or receives nothing from the other servers | 389 ms; 658 ms for a contended operation |
| Power loss on one host | 289 ms |
| One host paused | 112 ms recorded; the expected failover takes 250 ms |
| One disk at 20 operations/s | 120 ms |
| 1% packet loss | 214 ms; 662 ms contended |
| 5% loss, 5% duplicates, 10% reordering | 377 ms; 1.1 s contended |
| Three servers cut off from the other three for 5 s | 4.7 s for a transaction across the cut; throughput unchanged |
| Every server cut off from every other for 7 s | Answers resume 0.2 s after the heal; the backlog is gone after 0.6 s |
| Power loss on all hosts | Answers resume 1.4 s after the start command; the backlog is gone after 2.9 s |

A second run had four `verify` processes and 42 random faults in 235 s, about 3 s apart, four of them a power loss on all hosts. All
passed: 1.48M operations, with 10,619 splits, migrations and merges. The longest stall was 8.2 s.

Loading 200M entries into 256 nodes took 60 s, and left 4,216 partitions and 0.29 GB of resident memory on each node.
