# Faults of huge pages stalled the event loops

## Problem

The entry tree grows by arenas of one huge page. In this virtual machine the first touch of one takes 2 to 10 ms, probably because the host
supplies its 512 base pages one by one. A thread of low priority touches each arena ahead of its use, and we had assumed that this hid the cost.

It does not. The kernel runs with `preempt=none`, and clears the page without a preemption point. So the arena thread keeps the real-time loop
of whichever node shares its core waiting. Runs of at least four consecutive `cpu-clock` samples (1.6 ms) in `init_pages_in_batches`,
on 8 pinned nodes:

| Workload | Thread | Share of the nodes' cores | Longest run, ms |
| --- | --- | --- | --- |
| `peak`, 300,000/s | Arena | 1.8% | 8 |
| `create`, 200,000/s | Arena | 8.1% | 48 |
| The same | The event loop, which found no spare arena | 1.8% | 38 |

A lookup needs two nodes, so 1.8% alone breaks a p99 of 2 ms.

## Options

| Option | Result |
| --- | --- |
| More spare arenas | Helps only the last row |
| The arena thread on a core without a loop | A host runs one node for each core |
| Always base pages | A batched search of the tree takes 40% longer ([the tree](../design/entry-tree.md)) |
| Base pages, then `MADV_COLLAPSE` | Not built: it allocates and clears the same huge page |
| **Base pages while the node serves lookups, once a fault has taken over 1 ms** | Chosen. A load, a restart and real hardware keep their huge pages, and `khugepaged` may merge the rest |

## Result

One run of steady traffic on 8 nodes switched between both behaviours every 0.5 s. Loops were off their core for over 1 ms behind the
arena thread 11 times with huge pages (at most 5.3 ms), and never with the new rule. A later profile of `create` had no run in
`init_pages_in_batches` among its six most frequent kinds.

## Other stalls in the same traces, not fixed

- A loop waits for the mutex of the page heaps while the arena thread, which frees a snapshot's pages, is preempted. A trace of lock waits over
  12 snapshots had four of 0.7 to 1 ms. Another run had a wait of 25 ms for a mutex that was not identified.
- jemalloc's background thread inherits the real-time policy, and a purge takes up to 5 ms: 0.01 to 0.04% of the time.
- With packing active, a loop waited over 1 ms behind zstd about once a second (0.14% of the time). The period suggests the kernel's
  deadline server for starved threads.
