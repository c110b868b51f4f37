# Design review

**Problem.** Several authors wrote the tree in parallel, so plumbing was written more than once, and warnings in the
manual stood in for checks. The review read `base`, `cli`, the daemon, the dashboard, the Python package, the scripts and
`bench` (without the generator and the workloads), and then `client`, `routing`, `namespace`, `raft/core`, most of `shard`,
and `controller` and `node` without the balancer. A [second pass](#second-pass) read `runtime`, `raft/hosting`, the generator
and the workloads. A [third pass](#third-pass) read `storage` and the late changes of the protocols.

A textual search for duplicates found 91 pairs, all of them lists of constants or fields. Every real duplicate below was
found by reading: each is shorter than six lines, or is written in another way.

## Structure

| Finding | Change |
| --- | --- |
| `ridgeway-bench` repeated the global options and the error reporting of `ridgeway`, with another limit for `--timeout` | `RunCommandLine` takes a `Program` |
| The core count, the file limit, and a process's CPU time and memory were each read in two places | `base/host_resources` |
| The generator resolved seeds by itself, and dropped the resolver's error | `ResolveSeeds` |
| The argument parser and `cli/deployment` depended on `cli/transfer` for integers, JSON strings and the progress bar | They are in `cli`; `cli/commands` has only commands |
| `node/daemon` and `node/dashboard` included each other | Both use `node/http` |
| `scripts/build` and `scripts/test` configured one directory in two ways | One configuration; `scripts/build` builds the target `product`. It costs four small packages. A second directory would have compiled everything twice on two cores |
| The version stood in CMake and in `pyproject.toml` | `version.txt` |

Kept on purpose: most commands format JSON with `fmt`, because the JSON libraries refuse names that are not UTF-8. There
are two histograms, because the node's has Prometheus's fixed buckets and the benchmark's needs 0.8% precision.

## Bugs

- fsspec's base class takes every `OSError` for a missing path. With one shard unavailable, `glob` and `walk` returned a part
  of a dataset, and `isdir` returned false. Only `exists` had been overridden.
- `cluster add` did not add seeds to `client.toml`, so removing the first nodes cut every command off. Writing the fixture found it.
- `--replicas 4` and `--memory-limit-mib 8` passed the parser. The second was written to `node.toml`, which a repeated command keeps.
- `ls --limit 0` listed everything.

## Warnings that became code

| Warning | Options | Choice |
| --- | --- | --- |
| A second `--bootstrap` creates a second cluster | Ask the seeds; allow it only on the host of the first seed | Both. The question misses hosts that start together, and the rule misses a reinstalled first host |
| After revoking a node, retire the ticket keys | Always rotate; rotate if the file has the node role | The second. Each rotation stalls all clients for seconds. A bare serial has no role, so that case stays in the manual |
| `node-N` is not node N | Name directories by port; let a node propose its id; join in order | Join in order, and print the directory in `status`. An id must change after a lost disk, so no naming can always agree. It costs about 27 ms a node (48 nodes start in 1.8 s), and stops after 10 s |

## The release fixture

A snapshot needs 16 to 24 MiB of log, and the logs are prewritten. A hidden option for a lower threshold would make the fixture
differ from real data. Instead three nodes fill their logs, and three new nodes replace them: those receive the snapshots and have
short logs. The archive has 21 kB. Stored data does not depend on the credentials, so the fixture has no key and no expiry. The test
also shows that a cluster starts when all its disks are copies and all its addresses have changed.

## Checks that found nothing

| Check | Result |
| --- | --- |
| libFuzzer with both sanitizers, 60 s for each of 8 targets | 121,000 to 1.9M inputs each |
| Variants of CSV, JSON Lines, traces, `client.toml`, `node.toml` and credentials: 191 files | No silent misreading; each rejection names its line or cause |
| `systemd-analyze verify` | No message. The units have still never run under systemd |
| All C++ and Python tests, each suite on two cores | Passed, in 61 s and 294 s |

The manual had figures without a command for [backup](backup.md) and [`find --server`](filtered-scans.md). They now stand only
in those entries.

## Second pass

### Faults that the first pass had only listed

| Fault | Options | Choice |
| --- | --- | --- |
| A walk skipped every missing directory, so a rename of its root ended it early, with success | Look the root up first, which adds a round trip to every walk; send its id in the first page | The second. Each missing directory then costs one empty page request that checks the id |
| Ticket keys rotated only on request | Monotonic ages, which restart with each leader; a stored wall time | The second. A wrong clock only rotates early |
| One clock could stop a shard's writes | See [the retry table](retry-table.md#the-watermark) | A vote of the replicas |
| `restore` could not create a path above 4,096 bytes | Create it under a short name and rename it, which works at any length but cannot resume or merge; give the admin role the limit of `walk` | The second. `backup` still warns above 16 KiB |
| Every user of a host could read the dashboard | Check the socket's owner, which fails behind a tunnel or a proxy; a token file, which needs the service's account; a token in `status` | The third. It is the URL's fragment, so no proxy logs it |
| An interrupted `isolation` run left nodes stopped | A signal handler, which misses SIGKILL; a helper process that waits on a pipe | The second |

Also fixed: a client resolves its seeds again in an outage; an invalid configuration, or a log entry of a later release, ends a
node with the status that systemd does not restart; parked writes are answered when a leadership ends; and a long conflict queue is
polled at a bounded rate, which was not measured. The cache that was keyed by a principal's address had already been removed.

Automatic rotation had a side effect, which reading `runtime` found. A node that had not joined issued tickets with the initial
key. The other nodes would ignore such a client, and the replies of that one node would keep it from fetching another ticket. A node now
issues none before it has the cluster's keys.

### Structure

| Finding | Change |
| --- | --- |
| `FragmentList` and `FragmentMap` were one algorithm | `base/hash_range_map.h`. `Assign` no longer sorts |
| Two atomic file writes, two readers of configuration files, of which one had no size limit, two `GetRange`, two fragment limits | One of each |
| `shard/serving`, `shard/transaction` and `shard/migration` included each other | Their common parts are `shard/coordination` |
| `runtime/security` and `runtime/linux` included each other, for file descriptors | `base/descriptor` |
| `bench/measure` and `bench/generator` did, for the result of a run; `node` and `node/dashboard`, for the snapshot | Each type moved to the lower user's side |
| `generator.h` also declared `Workload`; the controller's leader also rotated keys | `workloads/workload.h`, `KeyRotator` |
| Five unused functions and fields; the removal of a replica was logged twice; the manual called the datagram's write flag reserved | Removed or corrected |

No function on a request's path changed in `runtime`, `raft/hosting` or the generator. Their files have one job each and under 300 lines.

Kept on purpose:

- `raft`, `storage`, `shard` and `controller` each hold a facade and the types that its parts share, so each includes its
  subdirectories and is included by them. No two sibling directories include each other.
- `runtime/linux` has its own timer heap and epoll loop, because the simulator must implement the same small interface, and the loop
  decides when to poll ([batching](batching.md)).
- The generator opens its `ClientNetwork` itself, as `ClientContext` does, because it puts a filter beneath each client.
- A workload's name selects its phases, its cost and its traffic in three functions. A table would need a closure in each cell.

## Third pass

### The late changes of the protocols

They were read for a lost write, a second execution, a stale answer and a crash. None was found.

| Change | Counterexample that was tried | Why it fails |
| --- | --- | --- |
| Fences | A stale follower redirects a write that was executed | Only writes before the fence execute, and the follower has applied those. A freed record leaves the write expired, which `IsUnseen` excludes |
| Fences | A duplicate arrives after its fence is removed | The same log entry raises the watermark above its issue time |
| Rename without a begin entry | A status query aborts the intent, and the entry then commits | The transaction is open until that entry is applied. Another leader answers only after a read round of its own term |
| Rename without a begin entry | A cut sees the file on both shards, or on neither | The cut waits for the destination's intent, and its lock on the source stops the deciding entry |
| Two read rounds | A reply confirms a later read, or extends a lease too far | A read waits for a round that starts after it. A replaced sequence keeps the earlier send time |
| Batched walks | A write uses a parent that an earlier write of its group has moved | All results after a rename or a directory's removal are dropped, and a failed walk is never reused |
| Compaction | A page moves under a pinned copy | A copy holds the heap until it has released its pages, and compaction needs the only reference |
| Majority watermark | A stale vote expires a write early | A vote only lowers the leader's own value |

No test combined them. `RenameKeepsItsOutcomeAcrossMigrationFailoverAndFence` now starts a rename at 48 points of a migration of
either side, cuts the leader's power, moves the source's partition back if it left, and sends a duplicate. It fails if the fence or
`ApplyWrite` ignores the retry table. 6,000 simulation seeds passed.

Found by reading and left, because they affect no answer:

- A client takes any final reply to a write as proof of the leader, but a follower can now send one. Its next write that is not fenced
  then costs one more round trip. Its fenced writes go to that follower, which relieves the leader, so a change needs a new
  measurement of `checkpoint`.
- A fence takes its end from the leader's clock alone. If that is far ahead, the fence stays until then, and a partition that comes
  back costs each write one more round trip.
- A replica votes only after five minutes of uptime. While no majority is that old, the retry table is not pruned.

### Storage

**Bug.** An unknown version of an entry page, of a shard's snapshot block or of the controller's was reported as `corruption`. A node
that was downgraded would take its snapshot for damaged, keep running, and ask for one that it cannot load either. All three are now
`version_mismatch`, which ends a node that starts. A node that receives such a snapshot only logs a warning.

| Finding | Change |
| --- | --- |
| `snapshot_file` removed the temporary files that `atomic_file` names | `RemoveTemporaryFiles` moved, and `PublishFile` derives the temporary name |
| `SnapshotWriter::PublishAs` had no caller with another name | Removed |
| The log kept a commit's start time twice, and computed a group's last index in two places | One of each |
| The page parser returned its error as a string | `Status` |
| A comment said that reads and recycling use one lane, which was no longer true | It names the order that the two lanes share |

Kept on purpose: the page heap and the B+tree are written here, because the tree needs pages of variable size, copy-on-write and
relocation ([the entry tree](entry-tree.md)). The arena pool is global, but no behaviour depends on it.
