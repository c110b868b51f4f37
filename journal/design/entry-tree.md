# Entry tree: page format, allocator and lookup cost

## Problem

The process may use 80 bytes for each entry, a lookup in 40M entries finds nothing in the cache, and
a snapshot must not stop writes. An uncompressed entry is about 105 bytes before any index.

## Method

`entry_tree_benchmark` (`RIDGEWAY_BENCHMARK_ENTRIES` sets the size) on an AMD EPYC virtual machine
with GCC 12. Its namespace has heavy-tailed directories, three name styles, 30-bit sizes and three
locations for each file. One shard allocates all ids and files are created 20 us apart; entries from
several shards, or created over days, need 2 to 5 more bytes (estimated from the field widths).

Each variant changes one line. The variants ran side by side, three times, while the machine was
compiling, so times vary by 30% and the tables give ranges. Memory figures repeat exactly.

Hardware limits, from separate small programs over 600 MiB of huge pages:

| Operation | Cost |
| --- | --- |
| Dependent cache miss | 250 ns; 390-440 ns for 4 to 12 adjacent lines |
| Independent, prefetched miss | 12 ns; 40 ns for 12 lines |
| First write to 600 MiB | 1.33 s; 0.03 s if the guest freed that memory just before |

A lookup has three dependent misses (lowest inner page, leaf index, record), so its floor is about
1,000 ns alone. In a batch the misses cost about 80 ns and the rest is instructions.

## Result

| Measure | 10M entries | 40M entries (one run) |
| --- | --- | --- |
| Page bytes / resident bytes for each entry | 56.7 / 58.7 | 57.4 / 59.7 |
| Resident after erasing and reinserting a random half, twice | 59.2 | 59.7 |
| Find | 980-1,080 ns | 1,265 ns |
| Prefetch and Find, batches of 32 (since replaced by FindMany) | 330-450 ns | 408 ns |
| Put, Erase of uniformly random keys | 1.3-1.8 us | 1.6-1.7 us |
| Scan | 39-60 ns | 39 ns |
| Serialize | 7-10 ns | 10 ns |
| Serialize, validate and load | 47 ns into recently used memory; 164-297 ns into new memory | 280 ns |

EraseWhile reclaims a directory of 6M entries in 0.4 s. The goals of 50 bytes, and of 1 us for a
cold Put, were missed. 21 of the bytes are random location bits that no encoding can remove.

## Each choice by itself (10M entries)

| Variant | Resident bytes | Find, ns | Batched Find, ns | Put, us | Scan, ns |
| --- | --- | --- | --- | --- | --- |
| **Chosen**: leaves split at 3,072 bytes | 58.7 | 983-1,076 | 333-445 | 1.3-1.8 | 39-60 |
| Split at 2,048 bytes | 60.6 | 1,127-1,279 | 368-453 | 1.2-1.3 | 38-39 |
| Split at 1,024 bytes | 67.8 | 1,029-1,159 | 417-474 | 1.1-1.7 | 41-66 |
| No name template | 61.9 | 953-1,158 | 356-454 | 1.4-2.0 | 39-61 |
| No hexadecimal or base-40 packing | 68.0 | 1,127-1,365 | 372-507 | 1.5-1.9 | 40-49 |
| No id and mtime bases | 66.5 | 975-1,291 | 331-507 | 1.4-1.7 | 41-59 |
| Locations at 32 + 64 bits | 74.3 | 1,088-1,228 | 476-517 | 1.8-2.1 | 62-68 |
| Arenas without huge pages | 58.7 | 1,435-1,461 | 516-615 | 2.1-2.4 | 62-67 |
| glibc malloc instead of arenas | 59.3 | 1,228-1,563 | 401-713 | 1.9-2.3 | 40-62 |
| No prefetch of whole pages in a descent | 58.7 | 1,289-1,384 | 428-479 | 1.9-2.4 | 58-60 |

No compression step has a lookup cost above the noise, so all stay. Smaller leaves make a Put a
little cheaper and cost memory; reads outnumber writes 15 to 1, so the larger leaf stays. The
64-bit mask of bases limits a leaf to about this size. Huge pages save 30% of a lookup.

### The same choices in a cluster

`f3b7a4d` with 4M entries, `lookup` at 250,000/s and then `peak` at 170,000/s, in three alternating
rounds; the rest of the setup is that of [the io_uring runs](io-uring.md#method). Bytes are the nodes'
whole resident memory for each entry replica, after `lookup`. Latencies are those of lookups. No run
had a wrong answer or a failed request.

| Variant | Bytes | `lookup`: server CPU, us | p50, ms | `peak`: server CPU, us | p50, ms | Steal in both, s |
| --- | --- | --- | --- | --- | --- | --- |
| **Chosen** | 71, 70, 71 | 14.8, 14.7, 14.5 | 0.76, 0.89, 0.90 | 20.8, 21.1, 21.5 | 0.84, 0.88, 1.18 | 0.1, 0.3, 1.3 |
| Split at 2,048 bytes | 72, 74, 72 | 13.9, 15.1, 14.7 | 0.70, 0.86, 0.90 | 20.2, 21.4, 21.3 | 0.78, 1.00, 0.96 | 0.0, 0.1, 1.4 |
| Split at 1,024 bytes | 80, 80, 80 | 14.4, 15.0, 14.4 | 0.87, 0.90, 0.92 | 20.8, 21.5, 21.7 | 0.87, 1.12, 1.27 | 0.2, 0.4, 1.6 |
| No name template or packing | 85, 85, 85 | 13.4, 14.2, 14.8 | 0.66, 0.78, 0.93 | 20.6, 21.0, 21.4 | 0.83, 0.89, 1.21 | 0.0, 0.1, 2.1 |
| Locations at 32 + 64 bits | 87, 87, 87 | 14.1, 15.0, 14.5 | 0.73, 0.95, 0.87 | 21.2, 21.3, 21.3 | 0.95, 1.50, 1.20 | 0.5, 1.3, 2.9 |

No variant changes the mean CPU by more than the noise of about 5%; the largest difference is 3% less
for uncompressed names on `lookup`. That is expected, as a Find is under a tenth of a request. Name
compression saves 14 bytes for each entry, location compression 16, and the largest leaf 2 to 9.

## Wrong guesses

- A branch-free binary search of inner pages seemed cheap. It was a third of a batched lookup: five
  dependent 128-bit comparisons for each level, in a loop of variable length, run twice (Prefetch,
  then Find). Two rounds of 3 and 7 independent comparisons, together with an unrolled prefetch
  loop, took it from 492-583 ns to 323-462 ns.
- Larger prefetch groups do not help: 386-459 ns for 8 keys, 325-329 for 16, 323-462 for 32.
- The first load seemed limited by validation. The profile shows the kernel clearing pages: on this
  virtual machine a new huge page takes about 4 ms, and a recently used one 0.1 ms. The thread that
  maps an arena waits that long.

## Options rejected without being built

- Fixed-size leaves: at the usual 69% fill they need about 77 bytes for each entry.
- Slabs of size classes: leaves under random inserts grow in step, so each class peaks and then
  empties. The coalescing heap measures 3.5% to 5% overhead.
- Columns with one bit width for each leaf: they save perhaps 4 bytes, but a lookup then misses once
  for each column, and one outlier re-encodes the leaf.
- Truncated hashes: they save 1 or 2 bytes, but a scan must rehash each name with the cluster's seed.
- Names in separators: inner pages would have variable size. Instead, a lookup that equals a
  separator compares with the first key to its right, and splits choose separators that avoid this.

## Compaction

An arena is unmapped only when it is empty. Erases leave holes, and so does a pinned snapshot: the first write to each leaf copies
it. With 10M entries, 100,000 random writes under a snapshot left 76.8 resident bytes for each entry, and a load of 200M entries
left 100, against 66 after a restart.

| Option | Verdict |
| --- | --- |
| `MADV_DONTNEED` on holes | Most are smaller than a base page, and it would split the huge pages |
| Sweep the tree in key order, and move the pages of sparse arenas | No arena is empty before the sweep ends, so memory grows first |
| Copy the tree on another thread | Twice the memory, and the writes of that time must be replayed |
| Evacuate the emptiest arena in address order; find each page's parent by a search for its first key | Chosen. It needs one extra arena at most, and no parent pointers |

It runs while more than 7% of the arenas is free, in steps of 64 pages every 2 ms, and pauses while the tree has another copy. That
rule is the whole safety argument: with no copy, no other thread refers to a page or frees one. The cost is that a long backup delays
compaction. The newest arena is exempt, or pages that fit no hole would move from one new arena to the next forever.

| 3 nodes, 20M entries; one run each | Without | With |
| --- | --- | --- |
| Resident MiB of a node, 5 s after the load | 1,323 to 1,385 | 1,182 to 1,186 |
| After `rm -r` of 65% of the entries (381 MiB of pages remain) | Not measured | 622 after 4 s, 479 after 8 s |

### Fixed costs

A heap profile of one of 8 nodes with 1.1M entry replicas, which took 117 MiB for 60 MiB of pages: shared libraries 15 MiB, Raft's
entry caches 9, spare arenas 4 to 6, connection buffers 5, directory caches 1.5, and the first 2 MiB of each tree, which churned
through jemalloc's size classes for ever. Now a group drops its cache after a second without an entry, the pool keeps one spare
after two idle seconds, an empty connection buffer keeps 128 KiB instead of 4 MiB, and a tree that has arenas stays in them. These
four were not measured apart.

With compaction and these, 10M entries on 16 nodes take 79 bytes for each entry replica, 8 s after the load; it was 112 to 119. A load
into nodes with a limit of 60 MiB peaked at 50 to 59 MiB without these four and at 42 to 45 with them (one run each, on contended cores).
It was refused after 50,000 entries, because the guard extrapolates the growth of the buffers.

## Walking a batch of paths

In a real node the tree was only a part of a batched lookup. The path walk took as much: each level was a dependent miss in a
directory cache of 8 MiB on base pages. And creates in different directories had no prefetch at all. Now up to 32 paths advance one
component at a time, the directory cache's misses are searched in the tree together, a batched lookup descends once instead of twice,
and a write reuses the parent that the prefetch resolved, unless a rename or removal precedes it in its group.

Server CPU in us on 3 nodes with 10M entries, alternating, at load averages of 40 to 53. Every run was overloaded by other jobs, so only
the direction is reliable. The second row also has the directory cache in huge pages and the prefetch of retry records.

| Version | `lookup-batch`, for each path | `create`, 100,000/s offered |
| --- | --- | --- |
| Before | 3.2, 2.9, 3.5 | 33, 28, 36 |
| After | 2.2, 3.3, 2.8 | 25, 26, 30 |

Wrong guesses, measured in one process on the benchmark's namespace of 7M entries (decode, walk, find and encode take 400 to 600 ns;
applying a create in a random directory 1.8 to 2.6 us):

- The first version gained nothing in a node. 88% of the walk's samples were on the load of a slot that it had prefetched: GCC had
  deleted the prefetch, as the comment in the tree already warned. `base/prefetch.h` now has the wrapper for everyone.
- Rounding leaves to 128 or 256 bytes, so that most inserts need no new block: 0.9 and 2.6 more bytes an entry, and no gain above the noise.
- Loading only the separators of an inner page, and then one line of children (8 lines instead of 13): no gain above the noise.

Not built: a cache from the whole parent path to its directory. Any directory rename would have to empty it, and `peak` has one in
every thousand operations.

What remains of 2.4 us a path, at 1.1M paths/s on 3 nodes with the default 256 paths a call: the walk and the tree 28%, decoding and
encoding 11%, the load tracker's samples 10%, and most of the rest is the kernel, TLS and read rounds. A call gives each shard about
85 paths, which is just below the client's threshold for a stream, so many travel 12 to a datagram.
