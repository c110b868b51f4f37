# Runs on one host, up to 0d4e733

The runs, goals and misses that the manual once listed. Most are of release 0.1.0. `docs/performance.md` has the current figures.

## Hardware and method

One virtual machine runs the servers and the load generators: 32 AMD EPYC cores, 126 GiB of memory, one virtual disk with
ext4, and Debian 12. All traffic is on loopback. A bare UDP round trip takes about 0.1 ms there, and `fdatasync` 0.2 to 0.7 ms.

Clusters come from `ridgeway cluster start` with the default settings: 3 replicas, `fdatasync`, linearizable reads,
authentication, and the balancer on. Server CPU is the user and system time of all node processes, so it includes every
replica. Benchmark describes the workloads and how each answer is checked.

A table that states a load average was measured beside other jobs; above 32, cores were contended. The hypervisor sometimes withholds
CPU for milliseconds at a time, which alone misses a p99 of 2 ms; *steal* is that time, in seconds over all cores. Another task also takes a
core for about 70 ms every few seconds, so the generators have real-time priority. Each figure is one run unless several are listed.

## Peak

With 200M entries, 500,000 operations/s meet the SLO in 27 of 30 windows. **No run of 300 s has met it in
every window.** No run had a wrong answer or a failed request.

```sh
scripts/measure-peak 200000000 300 500000    # Entries, seconds, rates.
```

It runs 16 pinned nodes and 15 generator processes with 25,000 clients, all with real-time priority. Latencies are p50 / p99 / p99.9 in ms,
over the whole run. A window with over 1 s of steal is void, whether it met the SLO or not.

| Entries | Offered /s | Seconds | Windows in the SLO | Void | Valid windows in the SLO | Lookup | Write | Server CPU, µs | Generator CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200M, after a restart | 500,000 | 300 | 27 of 30 | 3 | 26 of 27 | 0.8 / 1.7 / 8.0 | 2.8 / 6.7 / 17 | 23.9 | 21.4 |
| 200M, 30 s after the load | 600,000 | 300 | 10 of 30 | 9 | 10 of 21 | 0.9 / 2.6 / 17 | 2.9 / 12 / 23 | 21.8 | 19.6 |
| 20M | 500,000 | 30 | 2 of 3 | 1 | 1 of 2 | 0.8 / 2.0 / 22 | 2.8 / 11 / 22 | 23.9 | 21.4 |
| 20M | 500,000 | 30 | 2 of 3 | 0 | 2 of 3 | 0.8 / 1.5 / 6.2 | 2.8 / 8.0 / 15 | 23.4 | 21.0 |
| 20M | 500,000 | 30 | 0 of 3 | 3 | None valid | 0.8 / 2.4 / 8.5 | 3.0 / 12 / 33 | 24.0 | 21.7 |

With 200M entries the slowest request took 68 ms, the disk took 3.2 to 3.4 KB for each write, and the data directories held 38 to 40 GB.
`scripts/plot-latency RESULT.json...` plots saved `--json` results.

The host saturates near 750,000 operations/s, measured with 4M entries. On loopback the sender also does the receiver's kernel work, so a
bare echo that confirms each batch with a peer already takes 10 to 12 µs on each side.

The sections below were measured with release 0.1.0, except for the load and the start with 200M entries.

## CPU for each operation

16 pinned nodes, `ridgeway-bench run WORKLOAD`, all replicas counted. The cost falls as the rate rises, since more requests share a
wake-up, a confirmation round and a commit, and the generators saturate before 16 nodes do. The [three-node runs](#beside-etcd-and-cephfs)
reach saturation. `ridgeway-bench floor` gives 5.3 µs for a bare UDP request and reply on this otherwise idle host.

| Workload | Goal | 20M entries, 16 shards | 200M entries, 32 shards |
| --- | --- | --- | --- |
| `lookup` | 1.5 times the floor; 1.3 times from 20M to 200M | 20.3 µs at 650,000/s; 17.2 µs at 800,000/s | 22.6 µs at 550,000/s |
| `create`, 400,000/s | 20 µs | 34 µs | 37 µs |
| `lookup-batch`, with the generators saturated | 1M paths/s a core | 0.52M at 2.6M paths/s | 0.31M at 2.5M paths/s, in batches of 4,096 |
| An idle node | 2% of a core | 1.6% (5M entries) | 2.7%, with six replicas |

## Memory

Resident bytes of all nodes for each entry replica. The goal is 80.

| Entries | Nodes | State | Bytes |
| --- | --- | --- | --- |
| 200M | 16 | After the bulk load and 30 s of `peak`; after 2M more creates and their deletion | 64, 65 |
| 20M | 3 | At the end of the bulk load, and 6 s later | 71, 62 |
| 7M | 3 | 8 s after `rm -r` of 13M of those 20M | 72 |
| 10M | 16 | 8 s after the bulk load | 79 |

The pages of the tree take 56 bytes of these. A node has about 30 MiB of fixed costs, half of them shared libraries.

Each replica compacts its heap whenever more than 7% of it is free, at about 60 MB of pages a second and 3% of a core. Compaction
pauses while a snapshot, a migration or a backup pins the shard; until then, pages that writes replace stay resident too.

## Latency

| Case | Goal | Measured |
| --- | --- | --- |
| Quiet lookup, p50; 20M entries, open loop at 1,000/s | 2.5 round trips: 0.19 ms | 0.35 ms |
| Quiet create, p50 | 2.5 round trips and a sync: 0.4 to 0.9 ms | 0.86 ms |
| Start of all 16 nodes with 200M entries, until `cluster start` returns | | 20 to 30 s |

Guarantees has the stalls after a fault.

## Beside etcd and CephFS

The three systems ran one after another in one run, in a network namespace with only loopback. Servers and clients had
separate cores, the data fitted in memory, and all replicas shared the disk. At saturation a lookup costs 7 times less CPU
than etcd's best and 1.1 times the kernel's floor in that run. A create costs 3.1 times less than etcd's best, which misses the goal of 5.

| System | Operation | Operations/s | Server CPU, µs | p99, ms | Errors |
| --- | --- | --- | --- | --- | --- |
| etcd, 3x4 cores | linearizable get | 147,436 | 63.3 | 16.8 | 0 |
| etcd, 3x4 cores | durable put | 62,304 | 92.3 | 34.7 | 0 |
| etcd, 3x1 cores | linearizable get | 22,412 | 85.7 | 189.0 | 0 |
| etcd, 3x1 cores | durable put | 21,832 | 78.0 | 60.9 | 0 |
| CephFS, 8 cores | durable create | 3,557 | 1,332.0 | 23.1 | 0 |
| CephFS, 8 cores | uncached lookup | 26,213 | 122.0 | 1.1 | 0 |
| Ridgeway, 3 nodes | linearizable lookup, 250,000/s offered | 249,784 | 11.3 | 29.5 | 0 |
| Ridgeway, 3 nodes | linearizable lookup, 350,000/s offered | 340,108 | 9.0 | 658.5 | 0 |
| Ridgeway, 3 nodes | durable create, 100,000/s offered | 99,777 | 30.8 | 45.4 | 0 |
| Ridgeway, 3 nodes | durable create, 140,000/s offered | 131,870 | 25.3 | 675.3 | 0 |
| Ridgeway, 3 nodes | durable create, 170,000/s offered | 145,435 | 23.8 | 5,637.1 | 12 |
| Kernel floor, 1 thread | UDP request and reply | 122,752 | 8.1 |  |  |

| System | Configuration | Load |
| --- | --- | --- |
| etcd 3.4.23 from Debian | 3 members with 4 cores each, and with 1; `GOGC=800`; no TLS. It is restarted after the writes, because its reads are several times slower until then | Closed loop over gRPC for 3 s, 768 requests in flight. Uniform gets of 100,000 keys with 64-byte values, sent to all members. Puts of new keys go to the leader; unlike a create, a put does not test whether the key exists |
| CephFS 16.2.15 from Debian | 1 monitor, 1 MDS and 3 BlueStore OSDs on 8 cores; 3 replicas; no authentication; `mds_early_reply=false`, so that a reply follows the journal write | Closed loop through libcephfs, one request for each mount. 16 mounts without a cache look up one component, among 10,000 files, for 4 s. 48 mounts create files in one directory for 6 s |
| Ridgeway | 3 nodes, which use about 4 of the same 12 cores | Open loop from 768 clients, one full path a datagram, 100,000 entries, for 4 s (creates: 3 s, in many directories). The rates are near or past saturation, so p99 is queueing in an open loop, and not comparable with that of a closed loop |

```sh
ridgeway-bench floor --duration 2
ridgeway-bench run lookup --entries 100000 --clients 768 --rate 350000 --duration 4
ridgeway-bench run create --entries 100000 --clients 768 --rate 140000 --duration 3
```

The peers' load generators are not part of this repository.

## Bulk loading

Loading uses the ordinary write path, and is limited by server CPU: an entry costs 13 µs (3 nodes) to 20 µs (16 nodes) over three replicas, with the
snapshots and the balancer's migrations. So the rate grows with the node count, and 1M entries/s needs about 20 nodes.

| Command | Nodes | Result | Load average |
| --- | --- | --- | --- |
| `ridgeway-bench load --entries 20000000` | 3 | 259,000 entries/s | 24 |
| `ridgeway-bench load --entries 20000000` | 16 | 490,000 entries/s | 87 |
| `ridgeway-bench load --entries 200000000` | 16 | 590,000 and 620,000 entries/s; 41 GB of disk | No other job |
| `ridgeway import` of 2M sorted lines, 250,000 files a subtree | 12 | 580,000 entries/s | 24 |
| `ridgeway admin split PATH --fragments 12` of an empty directory | 12 | 153, 125 and 124 ms | 37 |

## Other features

`scripts/time-features` prints the four tables below in 3 to 4 minutes, each from a temporary cluster. `--section` selects
one, and `--entries` scales the inputs. It needs `scripts/build` first.

### Calls

`scripts/time-features --section calls`. One client, one call at a time, in one directory. Latencies are medians; rates are
thousands of entries a second. An ordinary entry has depth 3, a 24-byte name and 3 locations. A CLI call includes the start of
the process and a TLS handshake; its scans are `ls` and `find`.

| Entries | Interface | create, ms | lookup, ms | update, ms | rename, ms | delete, ms | create_many, k/s | lookup_many, k/s | list, k/s | walk, k/s | delete_many, k/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ordinary; batches of 200,000 | C++ | 1.33 | 0.47 | 1.10 | 1.16 | 1.26 | 219 | 538 | 3,677 | 4,309 | 269 |
|  | Python | 1.27 | 0.47 | 1.22 | 2.84 | 1.32 | 191 | 397 | 1,093 | 817 | 188 |
|  | CLI | 29 | 29 | 32 | 36 | 36 |  |  | 1,523 | 1,697 |  |
| Depth 1,000; batches of 10,000 | C++ | 1.25 | 0.43 | 1.26 | 1.42 | 1.10 | 11 | 15 | 1,122 | 1,069 | 11 |
|  | Python | 1.32 | 0.33 | 1.74 | 1.49 | 1.58 | 8 | 21 | 643 | 236 | 11 |
|  | CLI | 35 | 34 | 34 | 39 | 40 |  |  | 234 | 178 |  |
| 255-byte names; batches of 50,000 | C++ | 1.39 | 0.46 | 1.84 | 1.83 | 1.75 | 147 | 624 | 885 | 913 | 114 |
|  | Python | 2.73 | 0.61 | 2.51 | 1.41 | 1.26 | 84 | 374 | 387 | 431 | 133 |
|  | CLI | 37 | 31 | 32 | 33 | 33 |  |  | 446 | 497 |  |
| 1,024 locations; batches of 2,000 | C++ | 2.51 | 0.80 | 2.01 | 1.48 | 2.15 | 7 | 20 | 16 | 19 | 20 |
|  | Python | 1.67 | 0.60 | 1.68 | 1.83 | 1.70 | 6 | 25 | 21 | 19 | 25 |
|  | CLI | 35 | 29 | 29 | 29 | 28 |  |  | 15 | 16 |  |

12 nodes on 13 cores, at a load average of 15, while the hypervisor withheld CPU.

A batch into one new directory runs at the rate of one shard until the balancer splits it. The cost of a call is linear in
its depth and in its bytes.

### Renames

`scripts/time-features --section renames --entries 500000`, with the balancer off and two directories on different shards. Three runs.

| Operation | p50 alone, ms | Server CPU with 64 in flight, µs | Server CPU with 512 in flight, µs |
| --- | --- | --- | --- |
| create | 0.82, 1.13, 0.82 | 81, 62, 51 | 40, 35, 31 |
| rename in one directory | 0.77, 0.86, 0.69 | 84, 70, 51 | 34, 24, 30 |
| rename across shards | 2.00, 2.35, 1.83 | 237, 218, 166 | 119, 115, 112 |

12 nodes, at load averages of 11 to 20.

A file's rename across shards has three log entries, two of them before the answer, where a create has one. It takes 2.1 to 2.4 times
a create's latency, and 2.9 to 3.6 times its CPU; the goal is 3 for both. A directory's rename, and a rename that fails, have one
more entry before the answer.

### Whole trees

`scripts/time-features --section transfers --entries 2000000`. Each cell has the elapsed time and the peak resident memory of
the command. The second layout has a million directories at the larger size.

| Layout | Entries | `import` | `export` | `find` | `du` | `backup` | `mv` | `rm -r` | `restore` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250,000 files a subtree | 500,000 | 1.12 s, 159 MiB | 0.37 s, 16 MiB | 0.30 s, 16 MiB | 0.04 s, 14 MiB | 0.35 s, 28 MiB | 0.06 s, 13 MiB | 0.05 s, 13 MiB | 1.53 s, 146 MiB |
| 250,000 files a subtree | 2,000,000 | 3.45 s, 269 MiB | 0.99 s, 16 MiB | 0.53 s, 16 MiB | 0.04 s, 13 MiB | 0.62 s, 28 MiB | 0.03 s, 13 MiB | 0.03 s, 13 MiB | 3.67 s, 192 MiB |
| One file a directory | 500,000 | 1.00 s, 175 MiB | 0.18 s, 15 MiB | 0.21 s, 16 MiB | 0.05 s, 14 MiB | 0.22 s, 27 MiB | 0.04 s, 13 MiB | 0.04 s, 13 MiB | 1.24 s, 148 MiB |
| One file a directory | 2,000,000 | 4.15 s, 365 MiB | 1.00 s, 16 MiB | 0.71 s, 16 MiB | 0.09 s, 14 MiB | 0.44 s, 27 MiB | 0.03 s, 13 MiB | 0.03 s, 14 MiB | 4.79 s, 265 MiB |

12 nodes, at a load average of 24.

Time grows at most linearly, and `mv` and `rm -r` do not depend on the entry count. The memory of `import` and `restore` is
that of a bounded pipeline, plus a set of at most 4M directories.

### Restart and rebuild

`scripts/time-features --section recovery`. The time runs from the start of the process until each of its replicas may vote,
and has applied all that it had before the crash. The other nodes serve meanwhile. The files are in the page cache.

| A node with 10,000,000 entry replicas, of 3 nodes | Seconds at a load average of 22 | At 89 |
| --- | --- | --- |
| Restart after SIGKILL | 4.0, 4.4, 2.5 | 11.2, 6.3, 4.4 |
| Rebuild on an empty disk | 4.2 | 7.2 |

A restart loads the snapshots, and replays the log that follows them.

## Balancer

On the benchmark host, with background traffic of 100,000 operations/s. Misses are bold.

```sh
taskset -c 0-15 ridgeway cluster start --directory cluster --nodes 16 --pin
taskset -c 16-30 ridgeway-bench run checkpoint --entries 5000000 --clients 25000 --rate 100000 \
  --duration 60 --processes 15 --pin
```

| Checkpoint | Result | Goal |
| --- | --- | --- |
| Files | 6M in 60 s, no failure, 18 migrations | 6M at 100,000/s |
| Time to the full rate | 0.1 to 0.2 s | 2 s |
| Slowest create of the first 2 s, in six runs | 341, 449, **512** ms; and **575, 692 and 1,576 ms** while the hypervisor withheld CPU | 500 ms |
| Background lookups' p99 over the quiet one, in three runs | 1.1 to 1.9 in the burst; 1.5 to 1.6 during list, rename and removal | 2 |
| Rename, `remove_tree` | 8 ms, 15 ms | Rename in 50 ms |
| Listing by one client, every entry checked | 2.2M entries/s | 2M |
| Highest rate, for 6 s | **200,000/s,** reached in 0.3 s with no failure. From 150,000/s on, the slowest create takes about 2 s, and background lookups have 2.2 to 2.7 times their p99 | 250,000/s |

These are first checkpoints, whose directory splits under load. A later one with a similar name starts out fragmented.

```sh
ridgeway-bench run oscillate --entries 3000000 --clients 2500 --rate 70000 --duration 800  # 8 nodes
```

| Oscillation, on a virtual machine of 8 cores with the generator | Two runs | Goal |
| --- | --- | --- |
| Returns within 60 s, in 10 minutes of swaps | 0, of 8 and 19 migrations | 0 |
| Write holds, summed over all partitions | 0.010% and 0.034% of the time | 0.1% |
| Moves under the steady skew | None | None after 30 s |
| Busiest node's measured CPU over the mean | 1.02 and 1.03 | 1.25 |

Both predate the accounting of follower reads. That machine cannot drive 25,000 clients.
With them, on a shared host with a load average of 41, the holds were 0.093%. In two of three runs with a
low watermark of 1.15, one partition moved late in the steady phase; the journal has all five runs. A uniform `lookup` at
100,000/s moved nothing.

In `peak`, 0.03% of the operations meet a redirect. Load the namespace some seconds before a run, or the import's last migrations count
as the run's.

| Growth, load average 70 to 120 | Result |
| --- | --- |
| `cluster add --nodes 2` to 4 nodes with 2M entries, during `peak` at 20,000/s | Within 15 s every node had 3 replicas and 1 leader; 27 migrations left the shards at 0.81 to 1.09 times the mean. No request failed |
| `admin drain` and `admin remove` in the same run | Drained in 0.9 s |
| A hot directory whose files are all deleted | Its 6 fragments merged into the parent after 47 s |

`scripts/record-load-trace` records a cluster's load, and `balancer_test` replays two such recordings
against this policy and a single threshold; see the journal.

## Overload

All runs have 25,000 clients, 5M entries and default settings, on 16 pinned nodes of the benchmark host,
unless stated. Each figure is one run. Commands start with `ridgeway-bench run`. Misses are bold.

| Case | Command | Target | Result |
| --- | --- | --- | --- |
| Cut of 10 s | `blip --rate 300000 --duration 30` | 95% in 1 s; 1.2 attempts | Within 0.1 s; 1.03 attempts for each answer. Requests from the cut's first moments reach their 10 s timeout |
| Cold start | `blip --variant restart --rate 50000 --duration 12` | All served in 3 s | **3.2 and 3.3 s,** counted from the start of the second in which they arrive. The limit is the CPU of 25,000 TLS handshakes |
| 20 times the rate, 3 nodes on one core | `blip --variant overload --entries 300000 --rate 25000` | 80% of capacity; no leader change | 53,700/s of 500,000 offered, where that core saturates at 45,000 to 59,000/s; no leader change; 263 MB for the three nodes |
| Release | `release --rate 200000` | The SLO | Met in every window; 1.2 times the quiet lookup p99 |
| Write hold, 1M entries | `create --rate 50000 --processes 3` with the balancer off, beside nine `ridgeway admin migrate` | 10 ms median; 50 ms worst | **12 ms** median; 26 ms worst. A hold is three commits, and that rate nearly saturates the leader's core |
| Destination paused | The same at 1,000 writes/s from 300 clients, with 102 migrations and 10 pauses of 1 s | Writes go on in 500 ms | Longest write 331 ms |

### Isolation

`isolation --rate 120000 --duration 15 --target TARGET --fault FAULT`. Each cell is the p99 during the fault over the quiet p99, which is
about 1.2 ms for lookups, 3.3 ms for writes and 6.7 ms for a new client's first lookup. The target is 2, and the goal 1.25.

| Target | Fault | Shards that share a node: lookups, writes | Other shards: lookups, writes | New clients |
| --- | --- | --- | --- | --- |
| A shard | 10 times its load (`--overload-rate 75000`) | 1.3, 1.1 | 1.1, 1.1 | 1.1 |
| | 33 times its load, more than its three nodes serve | **2.9, 2.2** | 1.8, 1.5 | 1.6 |
| | Leader paused | 1.3, 1.2 | 1.0, 0.9 | 1.0 |
| | All replicas paused | 1.5, 1.1 | 1.5, 0.9 | 1.3* |
| The root's shard | 10 times its load | 1.6, 1.4 | 1.4, 1.3 | 1.4 |
| | Leader paused | 1.1, 1.0 | 1.0, 1.0 | 1.0 |
| | All replicas paused | 1.6, 1.3 | 1.4, 1.1 | Not measured |
| The controller | 960 queries outstanding | 1.3, 1.2 | 1.3, 1.1 | 1.0 |
| | Leader paused | 0.9, 1.2 | 0.9, 1.0 | 0.9 |
| | All replicas paused | 1.0, 0.9 | 0.8, 0.8 | 0.9 |

\* From a separate run. A client whose three probed seeds are all paused waits 0.2 s; with three of 16 nodes paused, that is one in 560.

After a shard's replicas have all been paused for 5 s, its own backlog takes up to 3 s to drain.

## Stalls

| Fault of one node | Target | Light load: median / longest of 15 rounds | Under `peak`: longest lookup / write |
| --- | --- | --- | --- |
| Killed | 100 ms | 36 / 47 ms | 39 / 43 ms |
| Paused | 400 ms | 247 / 307 ms | 249 / 334 ms |
| Partitioned | 400 ms | 297 / 359 ms | Not measured on one host |

The second column of figures is `peak` at 300,000/s with 20M entries, one run each. The first is
the longest latency of an uncontended operation in a round of this command, on a 32-core VM that other work kept busy:

```sh
ridgeway-bench verify --directory /dev/shm/cluster --nodes 5 --faults kill,pause,partition --rate 3000 --duration 150
```

Operations that also waited for the lock of a directory rename took up to 105, 332 and 359 ms; the report calls them
contended. A host that is short of CPU or disk time misses the targets. Scaling has stalls on separate machines.
