# Runs of 0.1.0 on many hosts

Measurements on up to 224 virtual machines. **The target of 6.4M operations/s within the SLO was
not reached, and no run on this network met the SLO.** With 200M entries and 25,000 clients, 128 nodes answered 2.4M/s for 300 s,
and 3.17M/s of 3.2M for 20 s, both with some failed requests. No run had a wrong answer or a lost write. One shard on a saturated
host [did not recover from a partition](#a-shard-that-did-not-recover) until the load ended. The control plane works at 1,000 nodes.

## The machines

Each host has 4 cores, whose speed varies by up to a factor of 2, and 16 GiB. Unless stated, a server host runs one node with
`balancer_cost_factor` 2, and for 4 server hosts there are 3 generator hosts, with 2 processes each. Every figure is one run.

The network is a tunnel in user space, which runs on the host's own cores. A host's CPU therefore limits its packets, and a packet
costs more when the host has more peers. The most bare UDP echoes of 120 bytes that one host completed in a second:

| Cores of the host | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| To one peer | 30,000 | 110,000 | 145,000 | 116,000 |
| To 88 peers | 12,000 | 48,000 | 99,000 | 91,000 |

48 pairs of one-core hosts completed 1.35M/s, nearly as many for each pair as 4 pairs did, so no shared limit appeared up to that rate.

The "round trip" below is that of such an echo from a generator to the servers, during the run. Idle, it is about 2 ms at the
median and 4 to 7 ms at p99. A lookup also needs one or two round trips between servers, for its confirmation. The SLO's limit for
the p99 of lookups is 2 ms plus twice the median round trip, computed afterwards for each run. In every run the bare echo's own p99 exceeded that limit.

## Scaling curve

`peak` for 20 s with 195 clients for each node, by the commands in benchmark. The namespace has
0.4M entries for each node, and 200M at 128 nodes. CPU is that of the node processes; the whole host was 50 to 60% busy at the median.

| Nodes | Offered /s | Answered /s | Failed | Lookup p50 / p99 ms | SLO limit, ms | Round trip p50 / p99 ms | CPU µs an operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 100,000 | 99,921 | 0 | 8.5 / 38 | 7.8 | 2.9 / 18 | 40.3 |
| 16 | 200,000 | 199,899 | 0 | 7.2 / 24 | 6.8 | 2.4 / 18 | 40.5 |
| 32 | 400,000 | 399,749 | 0 | 9.4 / 39 | 8.4 | 3.2 / 23 | 38.3 |
| 64 | 800,000 | 799,145 | 0 | 14 / 49 | 10 | 4.1 / 28 | 37.6 |
| 128 | 1,600,000 | 1,598,247 | 0 | 19 / 199 | 13 | 5.6 / 34 | 38.7 |
| 8 | 200,000 | 199,784 | 0 | 18 / 55 | 12 | 4.9 / 19 | 23.4 |
| 16 | 400,000 | 399,865 | 0 | 13 / 44 | 11 | 4.3 / 19 | 23.1 |
| 32 | 800,000 | 799,279 | 0 | 21 / 99 | 16 | 6.9 / 25 | 22.7 |
| 64 | 1,600,000 | 1,595,043 | 0 | 37 / 228 | 31 | 15 / 41 | 22.6 |
| 128 | 3,200,000 | 3,168,386 | 0.06% | 73 / 2,466 | 54 | 26 / 139 | 25.6 |
| 128 | 2,400,000 | 2,394,618 | 0 | 39 / 484 | 31 | 14 / 63 | 28.1 |

| Load for each core of a server host | Answers for each such core, 128 nodes against 8 | For each core of node CPU |
| --- | --- | --- |
| 3,125/s | 100% | 104% |
| 6,250/s | 99% | 91% |

That is a curve of cost at a fixed load, and not of capacity: the rate within the SLO is zero at every size, and latency grows with the
size. The round trip grows with a host's peers. The hottest directory and a checkpoint's start are fixed shares of the total rate, and
each arrives at one shard.

## 200M entries and 25,000 clients

128 nodes on 512 cores, with 384 more for the generators; `peak` at 2.4M/s for 300 s, with the [faults](#faults) below. That is 38%
of the target, and three quarters of the customer's peak. The round trip was 12 ms, and 44 ms at p99. The generators' client logged slow writes.

```sh
ridgeway-bench run peak --entries 200000000 --clients 25000 --rate 2400000 --duration 300 --processes 2 --shard-latencies \
    --generator-count 96 --generator-index I --start-time UNIX_SECONDS --output result-I.json
```

| | Measured |
| --- | --- |
| Answers | 2,399,104/s; none wrong. The final pass verified 32M names |
| CPU | 68 cores in the nodes, 86 in the generators |
| Lookups, p50 / p99 | 33 / 396 ms |
| Writes, p50 / p99 | 35 / 390 ms |
| Failed before the partition, in 250 s | No write; 1,764 lookups, all in the 10 s after a change of the hot directories; 42,042 listings, about 1% of them |
| Failed from the partition on, in 50 s | 53,275 writes, 4,623 lookups and 14,476 listings |
| The five checkpoints of 1.5M files | No failed write. The slowest write of the first 2 s took 2.4 to 5.4 s, against the limit of 500 ms |
| Longest write pause of a migration | At most 875 ms, the maximum of an earlier run on this cluster |

## Faults

Each fault lasted 6 or 7 s. The figures are for its 10 s window, in ms, as lookups / writes.
Unaffected shards have no replica on a faulty host.

### 128 nodes at 2.4M/s

The network is so loaded here that some request waits for seconds in every window. So the longest stall says little about a fault.

| Fault | Longest stall, shards led from the faulty hosts | Their p99 | Longest stall, all shards | p99 of unaffected shards | Failed lookups and writes |
| --- | --- | --- | --- | --- | --- |
| None: the range of the 20 such windows | | | 1,726 to 10,954 / 1,626 to 9,917 | 109 / 101 in a quiet one | 0 to 915 |
| Power loss on a host | 5,542 / 4,184 | 503 / 738 | 5,542 / 4,940 | 151 / 185 | 0 |
| A paused host | 7,427 / 3,544 | 503 / 503 | 7,427 / 7,001 | 218 / 218 | 0 |
| 1% packet loss, on all links | | | 7,325 / 3,039 | 268 / 201, all shards | 0 |
| One disk at 20 operations/s | 296 / 279 | 75 / 117 | 1,768 / 752 | 101 / 117 | 0 |
| SIGKILL of the controller's leader | 3,739 / 2,560 | 369 / 369 | 6,243 / 2,560 | 168 / 134 | 0 |
| 13 of 128 hosts partitioned | Timeout of 10 s | 8,053 / 9,664 | Timeout | 1,342 / 185 | 5,334, and more later |

The partition took the majority of 4 shards, which had to wait for the heal. The longest write under packet loss was a rename across
shards whose transaction was aborted seven times. The likely cause is that TCP repairs a lost segment after 200 ms, which is also the coordinator's timeout.

Two `verify --faults repartition` processes recorded beside the run. One passed, with 103,715 operations and 348 splits, migrations and
merges; its 13 rounds cover about a quarter of the run. The other had no verdict when the machines were released.

`blip` at 2.4M/s, from the 88 of 96 generators whose results were collected: the rate was back 0.1 s after the 10 s cut, with 1.23 attempts
for each answer. 5.1M of 66M requests failed, 97% of them scheduled during the cut. The p99 of lookups was 4.9 s in the first 7 s after the
cut, and 2.7 s in the rest. No answer was wrong.

### A shard that did not recover

After the partition healed, one shard failed nearly all of its writes for the remaining 40 s of the load, and then recovered by itself.
It kept its leader, whose host was among the slowest and 85% busy under the clients' retransmissions. Its other replicas answered its
lookups, with a p99 of about 3 s. The leader then logged each retransmission again, which it no longer does; the run was not repeated. Nothing moves the leadership away
from such a host. Leave more headroom than this run did.

### 24 nodes at 480,000/s

24M entries and 4,700 clients on 15 generator hosts, for 70 s; round trip 5.2 ms, and 16 ms at p99. No request failed. Two `verify`
processes passed, with 141,532 operations and 1,316 splits, migrations and merges, and `admin check` passed afterwards.

| Fault | Longest stall, all shards | p99, shards led from the faulty hosts | p99 of unaffected shards |
| --- | --- | --- | --- |
| None | 150 / 146 | | 38 / 38 |
| Power loss on a host | 385 / 390 | 201 / 252 | 31 / 34 |
| 1% packet loss, on all links | 512 / 1,618 | | 52 / 77, all background traffic |
| 2 of 24 hosts partitioned | 691 / 627 | 302 / 302 | 34 / 38 |
| SIGKILL of the controller's leader | 232 / 261 | 84 / 126 | 38 / 38 |

## 1,000 nodes

100 hosts with 10 nodes each, in 20 failure domains of 5 hosts; 32 generator hosts; 21M entries; round trip 2 to 3 ms. The nodes
share cores, and a lookup costs one about 175 µs of CPU here, so they ran with `balancer_cost_factor` 50.
There were two runs; the controller kept its leader through both.

| | Goal | Measured |
| --- | --- | --- |
| Formation, from `host start` to `settled` | 60 s | 4.8 s; 9.0 s on 25 hosts with 40 nodes each |
| A route change, from the start of `admin split` to the last of 400 sampled nodes | 2 s | 102 to 123 ms |
| CPU of the controller leader's process | 0.5 cores | 0.04 idle, 0.16 to 0.20 under the balanced load, at most 0.37 while balancing. 0.79 during the import, as the root shard's leader |
| An idle node's CPU, median | | 1.8% of a core |
| Idle traffic, sent and received | No growth | Median 16 KB/s, and 49 KB/s on the leader; 16 and 57 KB/s at 40 nodes |
| Idle connections | No growth | Median 7, and 26 on the leader, the most of any node |
| Connections under the balanced load | | Median 7; 43 on the leader, and at most 118 while balancing |
| One failure domain (50 nodes) cut off under `peak` at 200,000/s | Repair | Exactly those nodes were marked down. All 150 replicas had been replaced when checked after 34 s; the last started after 21 s, of which 20 s are `replace_after_seconds`. No request failed; longest stall 2.0 s, and 4.7 s in the other run |
| `admin check` | | Passed in 4 to 5 s on the 25 hosts, also with one of them cut off. It timed out on the 100 hosts, before a fix to its retries |

### A skewed load

```sh
# At the same time, each with the options for several machines:
ridgeway-bench run lookup --entries 1000000 --clients 3200 --rate 280000 --duration 90
ridgeway-bench run lookup --entries 20000000 --clients 3200 --rate 120000 --duration 90
```

So 70% of the load goes to 5% of the entries. No request failed, and every answer was right.

| Seconds into the run | Busiest node's lookups over the mean | At p99 of the nodes |
| --- | --- | --- |
| 0 to 3 | 20 | 17 |
| 8 to 13 | 5.6 | 3.4 |
| 28 to 58 | 1.97 | 1.31 |
| 58 to 88 | **1.48** | 1.23 |

That took about 1,500 migrations, 98% of them in the first 38 s, and 600 splits. **The goal of 1.25 is missed** by 5 of the 1,000
nodes, 4 of them on one host; the balancer was still moving their partitions. Under 45 s of `peak` the busiest node stayed at 10 times the mean or more.
At this size that workload's hottest files each take several nodes' share, and a file cannot be split.

### What grows with the cluster

Reports go up a tree of degree 16, and map changes and the controller's commands go down it. A connection closes after
30 to 60 s without traffic. These exceptions remain:

- The leader receives 2 bytes a second for each idle node, and the full report of each busy one: 2.2 MB/s with 1,000 busy nodes and
  two `status` requests a second.
- Every joining node connects to the seeds, which held up to 1,400 connections for the minute after formation.
- A node connects to the shards of its transactions: 380 at most under `peak`, and all of them for `admin check` or a backup.
- The leader asks a silent node directly before it marks it as down. If all 16 nodes of the top level fail at once, that is every node.

In the simulator, at 1,000 nodes, a dead, paused or partitioned relay got no other node marked down, and the leader kept at most 27 peers.
A map change took 2.1 s to reach the nodes below a paused relay.

```sh
RIDGEWAY_THOUSAND_NODES=1 build/release/tests/bin/simulation_cluster_test --gtest_filter='*RelayTest*'
```

Losing 5% of the nodes at random is not survivable with three replicas: some of 1,000 shards would lose two. Make the failure domains
match what fails together.

## Density

From an earlier build than the sections above. 8 nodes on 8 hosts, 33M entries, so 12.0M to 12.8M entry replicas a node, and 15,600 routes. Most routes were empty fragments from
`admin split`, about 1,600 on each shard and 4,000 on one. A real cluster with that table has about 16 on a shard.

| | Measured |
| --- | --- |
| Resident memory of a node | 0.84 to 1.09 GB: 73 bytes an entry replica after the load, of which 56 are the tree |
| Data directory | 1.0 GB at rest; up to 1.8 GB after the load |
| Restart of one node, until its three replicas are current | 5.5 s, and 5.8 s with an empty page cache |
| Restart of all nodes at once | 2.4 to 10 s |
| Rebuild of a node from an empty disk | 5.5 s |
| `lookup` at 25,000/s a node | 19 µs of node CPU; p50 18 ms at round trips of 2.7 and 6.2 ms |

Loading 200M entries into 128 nodes took 49 s. After three short runs they had 3,387 partitions, and shards of 1.3M to 1.8M entries.

## Sizing

| Entries | Nodes | Entry replicas a node | Resident memory a node | In all | Source |
| --- | --- | --- | --- | --- | --- |
| 33M | 8 | 12.4M | 0.9 GB | 7.2 GB | **Measured** |
| 200M | 128 | 4.7M | 0.36 GB | 46 GB | **Measured** |
| 1 billion | 250 | 12M | 0.9 GB | 230 GB | Extrapolated |
| 4 billion | 1,000 | 12M | 0.9 GB | 900 GB | Extrapolated |

The extrapolation assumes the benchmark's entries: names of 24 bytes and three locations. Give each node 2 GB of memory and 4 GB of
disk, for growth, migrations and the replicas of a lost node. For throughput, measure `peak` on your own network.
