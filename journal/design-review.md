# Design review

**Problem.** Several authors wrote the tree in parallel, so plumbing was written more than once, and warnings in the
manual stood in for checks. The review read `base`, `cli`, the daemon, the dashboard, the Python package, the scripts and
`bench` (without the generator and the workloads), and then `client`, `routing`, `namespace`, `raft/core`, most of `shard`,
and `controller` and `node` without the balancer. It did not read `runtime` or `storage`.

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

`routing/FragmentList` and `namespace/FragmentMap` are one algorithm over two element types, and should become one template.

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

Still in the manual: ticket keys rotate only on request; `restore` cannot create a path that a rename made longer than 4,096
bytes; and every user of a node's host can open its dashboard.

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
