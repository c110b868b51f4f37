# Four billion entries at 3.2 million operations a second

## Questions

One host of 32 cores holds 200M entries and serves under a third of this rate. [The largest cluster so far](layout-on-separate-machines.md) had 32% of the entries and 40% of the rate.
4 billion entries take 768 GB in three replicas, so only more machines can answer these:

1. Does `peak` with 4 billion entries and 25,000 cold clients fail no request at 3.2M/s for 300 s, and in how many windows does it meet the SLO?
2. Does it fail none while a quarter of the hosts, one failure domain, lose power and stay down? Do all shards have three replicas again within 3 minutes?
3. At this size, what are the bytes an entry, the disk bytes a write, the CPU time an operation, the load's time and bytes, and the times of `du /` and `find / --server N`? Are there elections without a fault?

The smallest cluster that the rehearsal predicts to suffice has 152 servers and 104 generators of 5 cores: 21,000 operations/s a server (28,000 after the loss) and 31,000 a generator. Generators failed at 50,000.
The code has changed since the rehearsal, and some steps have never run. So 12 servers and 8 generators first run the same steps with 48M entries at 240,000/s.

## Answers

| Target | Result |
| --- | --- |
| No failed request at 3.2M/s for 300 s | **Missed.** 3,596,546 of 960M failed, or 0.37% |
| The SLO in 90% of the windows | **Missed.** No window met it, at either rate |
| No failed request while a quarter of the hosts lose power | **Not shown.** It ran only at 2.0M/s, and its generators' results were lost. 11 to 18 shards had no leader, so requests must have failed |
| Three replicas again in 3 minutes | **Missed.** 180 of 228 shards had them by then, and 192 when the run ended, 254 s after the fault |
| No wrong answer | Met in every run whose results were kept. The final passes of the two long runs verified 68M names; failures kept one checkpoint from being checked. A ledger across the power loss had no mismatch |
| 4 KB of disk writes a write | 3,986 bytes at 3.2M/s; 5,713 at 2.0M/s |
| The load in 7 minutes and 4 TB | **Missed,** on 304 nodes instead of 384: 529 s and 6.46 TB |

These machines could not carry 3.2M/s of a bare echo either. So the run says little about the highest rate on dedicated hosts. It does show how the product behaves on saturated ones, and that is not good enough.

## Setup

Commit c71dc75d, with profile-guided optimization and default settings. All hosts are virtual machines with 5 AMD EPYC cores and 20 GiB, and their network is a tunnel in user space with one thread on each host.
Each of the 152 servers has two nodes of two threads, unpinned, in four failure domains. Every run has 25,000 new clients. Times are p50 / p99 in ms, and each row is one run.

**The hypervisor withheld 14 to 18% of the servers' cores,** against 4 to 5% in the rehearsal. Two servers lost about 3.4 of their 5 cores for half an hour. Which generators were starved changed within minutes.

The small cluster came first, with 6% of steal time on its servers. No request failed there. A run of 30 s met the SLO in 3 of 3 windows, with lookups of 11 / 35 beside an echo's of 4.8 / 20.
In a run of 110 s, a quarter of its hosts lost power: 6 of 11 windows met the SLO, the slowest request took 655 ms, and all shards had three replicas again after 27 s.

## The loaded cluster

| Measure | Result |
| --- | --- |
| Load | 529 s, or 50,000 entries/s for each host. 1,616 disk bytes an entry. 26,190 migrations; the longest write pause was 659 ms |
| Layout | 304 shards, 15,757 partitions, 3,987,790,698 files and 12,452,902 directories |
| Memory | 772 GB resident, or 64.3 bytes for each entry replica; 65.8 in the run at 3.2M/s. The largest node had 3.0 GiB, against a mean of 2.4 |
| Data directories, after the runs without a fault | 732 GB, or 61 bytes for each entry replica |
| `du /` | 6.5 s, with 2.7 s of client CPU time. 0.2.0 needed 665 s |
| `find / --server 17` | 11.8 s for 13.3M lines, with 9.1 s of client CPU time. 0.2.0 needed 793 s |
| Elections in the load | 651, against 1,626 with 0.2.0. That counts handovers too: until the end of the first run, 775 elections followed the start, and the logs have 543 moves by the balancer and 114 local faults. No node was marked as down |

## All runs of `peak`, in order

| Run | Generators | Rate, seconds | Echo alone: p99; lost | Echo in the run | Lookup | Failed | Where | Elections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | The first 104 | 3.2M, 30 | 747; 0.7% | 31 / 4,295 | 65 / 10,066 | 577,330 | About 3,500 on every generator, and more on 21 late ones | 98 |
| 2 | The same, with 4 processes instead of 3 | 3.2M, 40 | The same | 29 / 5,268 | 61 / 10,268 | 319,345 | Only on 25 late generators; none on the other 79 | 66 |
| 3 | 168 of 176, with 2 processes. One began too late | 3.2M, 30 | 1,518; 0.5% | Not merged | Not merged | 2,313,564 | About 13,800 on every generator | 451 |
| 4 | The best 103 | 2.0M, 300 | 255; 0.005% | 8.5 / 1,032 | 20 / 3,322 | 381,486 | Only on 5 starved generators; **none on the other 98** | 414 |
| 5 | 101 of those | 3.2M, 300 | 508; 0.05% | 20 / 4,127 | 40 / 6,140 | 3,596,546 | About 30,000 on every generator, and more on 13 late ones | 686 |
| 6 | 94 of those; 38 servers lose power | 2.0M, 300 | As in 4 | Lost | Lost | Lost | | 1,151 |

**Generator hosts were replaced, and servers were not.** After run 2, 72 generators were added, because its only failures were those of late generators. Run 3 left out the 8 slowest. After it, 72 were removed, by their lateness and CPU time in runs 1 to 3,
and the first one kept only the sampler and the ledger. The removals lasted into run 4. Runs 5 and 6 left out 2 and 7 more that had just been starved. The selection did not help: hosts that had been among the best failed in the next run.

| CPU time | Run 4, 2.0M/s | Run 5, 3.2M/s |
| --- | --- | --- |
| The nodes: cores; µs an operation | 143; 72 | 175; 55 |
| Their whole hosts, with the tunnel, the sandbox and kernel workers: busy cores; µs | 331; 166 | 382; 120 |
| Operations/s for each core that the nodes used; for each of the servers' 760 | 14,000; 2,600 | 18,200; 4,200 |
| Steal time on the servers, cores | 130 | 106 |
| Attempts an operation | 1.045 | 1.118 |

6.4M/s was not attempted. The report's `server.cores` was half of the kernel's figure in each run. For a remote cluster it adds up `cpu_utilization`, which a node divides by its threads. The table has the kernel's counts.

## What failed

**Starved generators.** In run 4, the five failing hosts' own echo had a p99 of 1.7 to 7 s, and one of them had 93% of the failures. A typical other generator had lookups of 18 / 243 beside an echo's of 6.6 / 144, and its slowest request took 4.7 s.
So the servers carried 2.0M/s, or 13,000/s each, without a failure of their own. That is an attribution, and not a run without a failure.

**Saturated servers.** At 21,000/s each, a server's tunnel took 0.62 cores on average, and it has no limit on its queue: an echo came back after up to 73 s. In runs 1, 3 and 5, single servers saturated, and requests of all generators failed.

- In run 1, a hot shard reached 87,000 reads/s. The tunnel of one host stayed at 0.9 to 0.97 cores for 24 s, while its nodes' lookups fell from 34,000/s to 2,000. That host and the one that shed the most requests had two replicas of the hot shard, and two of another, which had five elections.
- In run 3, five servers with little or moderate steal time saturated in the first seconds, and served almost no lookup for the rest of the run. **A wrong guess:** that more generators could only help. They doubled the p99 of the bare echo, presumably because a tunnel batches less with more peers.
- In run 5, the first 180 s had 14% of the failures. The echo's p99 then rose to 13 to 24 s for 80 s.

**Why such a host does not recover is not traced.** One guess was the clients' probes of a suspected node, since each client asks it less than once a second anyway. On one host, with 1,000 clients at the same rate for each node, a paused node got 15% of its former
client datagrams in the first 3 s, and 1 to 8% afterwards. So a silent node loses its load. A node that answers seconds late may not, because each late answer ends a suspicion. That was not tested.

## The power loss

In run 6, one failure domain was cut off after 44 s, lost power 3 s later, and was then destroyed. The figures are from the servers and from `status`.

| Seconds after the fault | 24 | 54 | 94 | 124 | 184 | 254 |
| --- | --- | --- | --- | --- | --- | --- |
| Shards with under three running replicas | 228 | 209 | 123 | 92 | 48 | 36 |
| Shards without a leader in `status` | 8 | 18 | 17 | 11 | 12 | 15 |

The 114 other servers answered 1.77 to 1.84M lookups/s, of 1.86M. The ledger had 57,397 files, no failed write with its timeout of 60 s, and no mismatch; it used only a few shards. The longest write pause of a migration was 1.8 s.

- **Two starved servers were a second failure.** They served almost no lookup. Of the 13 shards without a leader in a later `status`, 7 had one of their two remaining replicas on them. The controller had named both for `cpu_starvation` before the fault, but did not
  empty them: it took the fault for a shared one, and repeatedly counted them as healthy again.
- **Some transfers were too slow.** Shard 11 had one uninterrupted transfer of about 600 MB that had not ended after 230 s, so it moved under 2.6 MB/s. [The window](transfer-window.md) stays at two or three blocks if the fastest block takes over 10 ms,
  and two blocks in 100 ms are 2.6 MB/s. This explanation is computed; the window was not recorded. 18 times, the controller gave up a destination and began again.
- **Each new leader starts its transfer again.** 74 of 230 shards had more than one. Of the 208 restarts to the same destination, 30 followed a move of the leadership by the balancer.

| Option | Why it was not built |
| --- | --- |
| A larger least window | It adds traffic to hosts whose network is already the limit, and one host cannot measure that. `TransferWindowTest` has the case as an expected failure |
| No move of a leadership for load during a rebuild | It avoids a seventh of the restarts, but keeps a saturated host as the leader and the sender for minutes |
| A transfer that resumes under a new leader | Each replica has its own snapshot, so this needs the former leader to go on sending. It is a change of the protocol |

## Mistakes

The run took 978 core-hours, against 645 predicted. A delayed command idled the cluster for 6 minutes before run 6, which left that run no reserve.

**Run 6's results were lost through a fixed wait.** The records were fetched 30 to 50 s after its end, and the cluster was released in the same step, while the generators were still verifying their writes. Run 5 had already needed over 40 s for that.
A generator writes its result only after the final pass. Wait for the generators' exit before the last fetch.

The rehearsal left a generator no margin: 32,000/s had worked once, at a steal time of 4%. Run the bare echo at the full rate before the load, and give up a set of machines that cannot carry it. Here it came after the load, and had already lost 0.7%.

[A second run](second-run-with-four-billion-entries.md) followed the fixes of these causes.
