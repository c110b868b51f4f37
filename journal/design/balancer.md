# Balancer

[One planner](planner.md) has since replaced the rules for load, memory and shard size, and their defences.

Three problems: a release is faster than any reaction, a checkpoint saturates one node, and a single threshold makes
partitions bounce. Real-cluster figures are from one 32-core host with a load average of 45 to 78 from other work, so they
show what the balancer did and say nothing about latency.

## One split planner for size and load

A walk yields about 1,000 evenly spaced entries, and the sampler keeps the last 512 requests. Both are lists of weighted
(directory, hash) keys, so one bottom-up tree partitioner plans both kinds of split. I considered a hierarchical heavy-hitter
sketch for subtree load; the ring of samples gives the same answer at the only moment that it is needed, and the flat sketch
remains for the fast path and `top`.

A split and its moves are separate actions. A split cancels the export of the partition that it cuts, so all cuts go first,
and then the pieces move in parallel. `PartitionExecutor::Split` migrates fragments one after another, so only merges use it.

## The size cap follows the namespace

With 10M entries on 16 shards, a fixed cap of 250,000 puts a 5% dataset on two or three shards. Busiest node over the mean
when that dataset takes 30% of the load (trace model, 10 seeds, 20 datasets each):

| Cap | Partitions | Moves | Mean dataset | Worst dataset |
| --- | --- | --- | --- | --- |
| 250,000 | 75 | 56 | 2.82 | 3.48 |
| Mean shard / 12 | 314 | 289 | 1.22 | 1.52 |
| Mean shard / 20 | 501 | 459 | 1.18 | 1.31 |

The choice is 1/16: about 25 partitions a shard, which one route scope still holds at 16 shards. It has a second benefit: the
cuts are made early, while there is little to copy, and then the pieces grow with the cap. A real import of 50M entries into
16 nodes (71 s, 700,000 entries/s) made 319 of its 400 migrations in the first 10M entries, and ended with 481 partitions and
the largest shard at 1.08 times the mean. Nothing moved afterwards.

Wrong guesses: I expected the weight of the root's term in the placement score, and the bonus for staying, to matter for
the worst dataset. Dividing the first by 10 and the second by 5 changed it by 0.05 at most. Only the cap matters.

The cap used to stop at 250,000, which made about 1,750 partitions of 200M entries on 31 shards. The table above depends only on the partitions for
each shard, so that limit bought nothing. With 1M the trace model ends that import with 790, which one route scope holds. I kept 1/16: a
twelfth would save a fifth of the routes, and raise the worst dataset to 1.52.

## Recorded traces

`scripts/record-load-trace` turns the balancer off and samples `top` once a second. The two fixtures are from 8 nodes at
60,000/s: `oscillate` (3M entries, 198 s) and `peak` (10M entries, 118 s). The replay starts from the recorded layout and scales
the load. It knows nothing finer than a partition, and nothing of growth or of the checkpoint's fast path.
`balancer_test --gtest_also_run_disabled_tests --gtest_filter='*Recorded*PrintTable*'` prints moves / returns within 60 s /
mean ratio of the busiest node to the mean:

| Trace | Policy | 0.1 cores a node | 0.3 | 0.7 |
| --- | --- | --- | --- | --- |
| `oscillate` | no balancing by load | 0 / 0 / 1.98 | 0 / 0 / 1.98 | 0 / 0 / 1.98 |
| | single threshold | 2001 / 1945 / 1.99 | 1889 / 1821 / 1.99 | 1952 / 1898 / 1.98 |
| | fixed delay of 3 s, no settled watermark | 20 / 0 / 1.35 | 20 / 0 / 1.36 | 21 / 0 / 1.36 |
| | default | 16 / 0 / 1.56 | 13 / 0 / 1.39 | 21 / 0 / 1.36 |
| `peak` | no balancing by load | 0 / 0 / 1.78 | 0 / 0 / 1.78 | 0 / 0 / 1.78 |
| | single threshold | 244 / 155 / 1.19 | 182 / 123 / 1.18 | 131 / 71 / 1.17 |
| | fixed delay of 3 s, no settled watermark | 12 / 0 / 1.22 | 11 / 0 / 1.21 | 11 / 0 / 1.21 |
| | default | 8 / 0 / 1.33 | 12 / 0 / 1.25 | 12 / 0 / 1.22 |

- I expected the moves by load in `peak` to chase noise. They do not: without them the busiest node is at 1.78, for a minute at
  a time. The single threshold balances `peak` slightly better, with 11 to 30 times the moves.
- The recordings found a defect that the generated traces hid. While a node's hot partitions were in their cooldown, it shed
  dozens of partitions of 1% each, and the size rule sent cold ones back: 132 moves at 0.7 cores. A minimum gain made that 30.
- A delay that grows with a node's spare capacity (3 to 12 s) gains little here: 20 moves became 16, at a worse balance that a
  node at 0.1 cores can afford. It stays because such a node now ignores a skew of 10 s altogether.
- With that delay, a node near 1.2 times the mean acted 60 s into a steady skew, when the noise first stayed on one side for
  12 s. The settled watermark removes this.

## What each defence gains

`balancer_test --gtest_also_run_disabled_tests --gtest_filter='Ablation*'`. This table predates the minimum gain, the variable delay
and the settled watermark. The minimum gain turned out to be the strongest defence: it alone takes "none of the defences" to
74 / 4, 27 / 0, 31 / 0 and 14 / 0 moves and returns, at 1.08 to 1.11. The traces are generated from seeds, not captured
from a cluster: 16 nodes, 10M entries, 70% of the load on one of two datasets, reports with the sampler's noise. Each cell is
moves / returns within 60 s / mean ratio of the busiest node to the mean, over 10 minutes, averaged over 3 seeds.

| Policy | Swap 2 s | Swap 10 s | Swap 30 s | Steady |
| --- | --- | --- | --- | --- |
| no balancing by load | 0 / 0 / 1.65 | 0 / 0 / 1.65 | 0 / 0 / 1.65 | 0 / 0 / 1.58 |
| single threshold | 9518 / 9337 / 1.78 | 9308 / 9122 / 1.78 | 9301 / 9118 / 1.77 | 7912 / 7828 / 1.79 |
| none of the defences | 352 / 84 / 1.08 | 536 / 164 / 1.08 | 522 / 192 / 1.08 | 342 / 130 / 1.07 |
| only two watermarks | 40 / 2 / 1.11 | 78 / 9 / 1.11 | 123 / 23 / 1.11 | 503 / 223 / 1.11 |
| only smoothing | 503 / 327 / 1.18 | 567 / 205 / 1.14 | 644 / 159 / 1.12 | 67 / 5 / 1.08 |
| only overload delay | 2 / 0 / 1.57 | 70 / 7 / 1.11 | 132 / 24 / 1.12 | 787 / 344 / 1.12 |
| only gain above cost | 433 / 133 / 1.08 | 687 / 254 / 1.08 | 355 / 94 / 1.07 | 356 / 141 / 1.07 |
| only cooldown | 407 / 24 / 1.08 | 558 / 47 / 1.12 | 419 / 33 / 1.09 | 214 / 24 / 1.07 |
| only no return | 240 / 0 / 1.07 | 394 / 0 / 1.08 | 378 / 0 / 1.08 | 336 / 0 / 1.07 |
| all defences | 7 / 0 / 1.69 | 26 / 0 / 1.16 | 30 / 0 / 1.15 | 7 / 0 / 1.14 |

- The single threshold sends the hottest partition to the coldest shard. It is worse than doing nothing, because it moves the
  hot spot itself. "None of the defences" already splits a hot spot and requires that a move improves the pair of nodes; that
  is the largest single gain, 15 to 25 times fewer moves.
- No time-based defence is enough alone, and they fail in different cases. Smoothing alone stops the moves under a steady
  skew, but lags behind swaps. The overload delay and the two watermarks ignore swaps, but react to noise.
- The gain-above-cost test does nothing measurable here, since these partitions are small. It stays for large, lukewarm ones.
- The price of all of them: swaps every 2 s are not balanced at all (1.69), and the rest sit at 1.15 instead of 1.08.

Real `oscillate` (12 nodes, 3M entries, 100,000/s, 70 s): 35 migrations, no return, none in the steady phase, busiest node
at 1.04 times the mean. The write holds summed to 0.85% of the run, 13 ms each on the overloaded host, which misses 0.1%.

Ten minutes of swaps and 200 s of steady skew (8 nodes, 60,000/s, 25,000 clients, load average 35 to 120) made 32 migrations
while swapping, no return, and holds of 0.095%. But 5 moves came in the steady phase, the last after 136 s. Four followed a split
by size: the workload's writes double the hot subtree, and an import leaves many partitions just under the cap. So the pieces of
a partition that is mostly read now stay, and a partition older than 30 s may exceed the cap by a quarter.

The same run then had its last move after 12.5 s, but 48 migrations and holds of 0.185%. The overloaded host cost the controller
five failovers, and 14 of the migrations came right after two of them: a new leader's average started at zero, so every partition
looked cold and new. Its first round now takes the reports as they are. A run of 300 s with that fix (load average 85) had no
return, its last move after 15 s and no move after its one failover. Its holds were 3.5%: about 33 of its 48 migrations were the
end of the import, which overlapped the first 10 s, and a hold averaged 160 ms. The goal of 0.1% is not shown for the final code.

### The hold figure

`write_hold_percent` adds the holds of all partitions and divides by the wall time of the swaps, although a hold bars only one of about 150
partitions. So 0.1% is 600 ms in all: the count of migrations times their hold. The miss had both factors from the overloaded host, 48 moves with
five failovers and 23 ms each. Five runs of 800 s at 70,000/s on 8 nodes, none with a return:

| Policy | Host, clients | Moves in swaps | Holds | Last move in the steady phase | Busiest node's CPU |
| --- | --- | --- | --- | --- | --- |
| As before | Own 8-core VM, 2,500 | 8 | 0.010% | None | 1.02 |
| More samples at low rates | The same | 19 | 0.034% | None | 1.03 |
| And follower reads charged to followers, low watermark 1.15 | The same | 16 | 0.023% | 2 s | 1.03 |
| The same | The same; the generator fell up to 10 s behind | 13 | 0.026% | **200 s** | 1.05 |
| The same | Shared, load average 41, 25,000 | 17 | 0.093% | **50 s** | 1.02 |

The count depends mostly on how the import happened to place the two subtrees. Several of the 19 moves came from a node that was already below 1.2 times
the mean, so I raised the low watermark to 1.15. On the traces that saved up to a fifth of the moves at the same balance. On the real runs it saved nothing
visible, and two had one late move each, from nodes at 1.25 and 1.35 times the mean: the background's hot set keeps moving in the steady phase, and a node left
at 1.15 has less room for that. Five runs do not prove the cause, but there was no gain to weigh against it, so the watermark is 1.1 again. The final
combination, 1.1 with the follower reads, has not had a run of its own.

With 25,000 clients the VM's generators collapsed to 2,700 answers/s, at offered rates from 20,000 to 90,000/s. I did not find out why.

## Departures across a failover

A new leader could wait 60 s before any move, but that would stop the scattering of a running import. Replicating the history
costs a commit before each move. Instead every replica of the source notes the departure when it applies the handover, and the
leader's report repeats it for 60 s. This also covers manual moves. A replica that replays its log starts the minute again.

## Fast path

The trigger counts write *frames*. Counting writes would fire for every mid-sized directory of a batched import, which is
finished before the split is. Real `checkpoint` at 60,000 creates/s on 12 nodes: the split came when the decaying rate had
reached 8,759 frames/s, and the 11 migrations followed within the next second. At 100,000/s on 16 nodes, all 15 were done
83 ms after the split.

With the balancer turned off after the import (16 nodes, 100,000 creates/s for 14 s, load average 95), the one shard shed 93,715
requests, 32,859 creates failed and their p99 was the timeout of 10 s. With it on, 6M creates had 784 shed and none failed.

One fragment for each shard was more than balance needs: 31 shards on 16 nodes got 30 migrations for each checkpoint. The limit is now the node count,
and a sibling gets only what its predecessor's peak load and size needed. By that rule `peak` at 1.2M/s on 16 nodes needs 8 fragments; that is computed, not
measured. The first directory of a pattern still goes to every node, since 8,000 frames/s says nothing about the rate to come.

At 250,000 entries each of the 16 fragments was split again into 13, which spread nothing and made the directory too wide for one
redirect. A hot directory's fragments may now reach 1M entries.

Open: the slowest create of the first 2 s took 4 to 9 s in every run, even at 50,000/s with the generator at most 0.2 s late
(load average 100). Encoding redirects is not visible in a profile of that moment. My unconfirmed explanation is that a write that
timed out at the source must be retried there, behind the client's pacer, which serves the newest call first. Listing ran at 0.85M
to 1.66M entries/s, with the client's `malloc` on top of the profile. "Cannot connect the clients" after an import did not recur in
four runs on 16 nodes with 5M entries and 25,000 clients, each in its own network namespace; its cause is unknown.

"A new directory starts fragmented when a sibling was hot" would fragment every unrelated `mkdir` in a busy parent, and make
its later rename a transaction over all shards. So the names must match apart from their numbers, and three predictions that
stay cold end the watch.

## Fixed costs instead of measured CPU

A node that wakes up for each datagram spends far more on a request than a busy one, which batches (50 µs an operation in a
`peak` at 140,000/s on 12 nodes), so measured CPU hides a skew; and a shed request costs less than it asks for. Fixed costs also make the simulator deterministic.

Measured on 3 nodes with 1,000 clients (`lookup`, `create` and `list`; load average 60), all replicas together:

| Operation | Low rate | Highest rate | Marginal | Fixed cost |
| --- | --- | --- | --- | --- |
| Lookup | 95 µs at 15,000/s | 12.6 µs at 182,000/s | 5 µs | 9.5 µs |
| Create | 115 µs at 10,000/s | 31 µs at 97,000/s | 21 µs | 16 µs, now 21 µs |
| Listing of 100 entries | 147 µs at 10,000/s | | about 35 µs | 28 µs |

The first column is mostly wake-ups. For the same reason the ratio of measured CPU in `oscillate` (1.03) understates a skew.

## Cost of a round

The model is rebuilt in every round: 0.13 ms for 411 routes on 16 nodes, and 9 to 13 ms for 5,400 routes on 1,000 nodes. A round
runs once in a report interval; while moves are queued, every 10 ms plus 15 µs a route, which is about 15% of a core at worst.

In a profile of `peak` at 200,000/s, the sampler's and the sizer's own functions took about 0.3% of the nodes' CPU. The run made
33 migrations in 60 s, 11 of them for the second checkpoint, and 2.2% of the operations met a redirect.

## Failures on the way

- A split by size can leave a nearly empty remainder of its parent. The merge rule removed those 10 s after an import, so an
  idle cluster moved data. A piece of a size split now merges only after it has lost half of its peak size.
- The first size rule moved whenever two shards differed by 20% of the mean. In a real `peak`, 3 of 15 moves were by size,
  each within seconds of a move by load. It now has its own two watermarks.
- In a real `peak` a write-hot directory was noticed and not split. After any attempt, even a failed one, the fast path waited
  2 s, and by then the rate was below the threshold. It now retries at the next report, but only after `unavailable`: retrying
  every error sent 17 splits for the old name of a renamed checkpoint.
- The same run scattered two warm pieces onto a busy node, which then shed load again. Scattering now skips a destination that
  it would overload.
- The first round of the 1,000-node trace allowed 64 splits, and the import outran it (largest shard at 2.08). It allows 256.
- The memory rule compared entries with the whole limit. A node with 400 MiB reached `no_space` first, since it uses 105 to 200 MiB
  beside its entries. With 160 MiB set aside the rule made 36 moves, but an import at full speed still got there.

## Unknown sizes after a restart

A restart took 200M entries from 797 to about 1,550 partitions. A partition counted as empty until its walk finished, so the size cap started at
its minimum, and the first partitions to be measured were split. The trace model had reported all sizes at once. With shards that report 2 s apart and
measure one partition a second, it showed 141 needless actions on 10M entries.

| Option | Result |
| --- | --- |
| Give the split rule the 10 s wait of the shard size rule | Not built: walks can take longer, a report has only 256 partitions, and the memory rule would still see empty nodes |
| Store the size cap in the map | Not built: a new replicated field that corrects only one rule |
| Divide each shard's exact entry count among its unmeasured partitions (chosen) | 0 actions. Every rule sees the right totals, and only a shard without any report needs a wait |
