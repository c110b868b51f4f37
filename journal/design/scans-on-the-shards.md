# Scans on the shards

## The problem

At 4 billion entries, `du /` took 665 s and `find --server` 793 s, with 2.3 GiB of memory. Both then exited with 1, because directories had been renamed meanwhile. They walked the live tree
twice, in pages of 2,048 entries that the event loops computed. `admin check` read the same entries in 15 s, from a cut, on the background threads.

## One request

| Option | Verdict |
| --- | --- |
| A job on each replica that holds a position and a buffer of results | Not built. It needs its own limits, expiry and failover, and a replica that fails loses the position |
| Each shard scans its tree in key order, as the audit does | Not built. It has no paths, and cannot be limited to a subtree |
| A larger page of the cut's existing `walk`, with a filter, on the background thread | Chosen. The cursor is in the request, so any replica continues. A node of 0.2.0 ignores the filter and returns a small page, so a roll needs no second protocol |

The page grew from 24 KiB and 2,048 visited entries to 256 KiB and 131,072. The filter is only an optimization: each command applies its exact condition again. So the shards can take
a literal part of `--name` without the user's locale, and a Bloom filter instead of a set of locations. A sweep needs no more than that filter.

A partition starts when the walk reaches its entry. That keeps parents before children for `export`, and proves that each partition is reachable.

## Who may pin what

A cut locked `/` on every shard, needed the admin role, and a replica held four. A user's `du` would have failed if any shard was down, and stopped all writes.

| Option | Verdict |
| --- | --- |
| Cuts for administrators, and the two walks for others | Two mechanisms, and the usual user keeps exit status 1 |
| The node picks the shards from its route table | The table can be stale for as long as the controller is down, and the command would have to verify the tiling |
| The pin finds its shards as a directory's rename does | Chosen. Hints and forwardings are authoritative. If they do not tile, the node falls back to all shards |

Two things differ from a rename, which first makes its source a boundary. The coordinator adds the boundaries that the *containing* partition has below the path. And the pin must block that
partition's migration: otherwise its new owner could rename a file into a shard that is pinned later, and the cut would have the file twice. That was found by reading, not by a test.

Any reader can now hold the writes of its subtree, so a coordinator starts 20 such cuts a second. They have 32 slots of their own, and are dropped first when memory is short.
At first one credential could take all 32, and fill the coordinator's queue as well.

| Option | Verdict |
| --- | --- |
| A fixed limit for each credential | A team that is alone could run fewer scans than before |
| Drop a cut of the credential that has the most | Ends a running export halfway |
| 48 slots, of which a credential takes two thirds of what the others leave | Chosen. One credential still gets 32, a second 11 and a third 4. The queue has the same rule |

A tree that fits into the first page of a live walk is already atomic, and takes no cut. With `--server` the trash is listed before and after that page.

## Results

12 million entries on 3 nodes, which shared 3 cores with the command, on a host with other work. The command of 0.2.0 and the new one ran alternately against the same new nodes.

| Command | 0.2.0, seconds | Now, seconds | CPU of the command, before and now |
| --- | --- | --- | --- |
| `du /` | 1.59, 1.22 | 0.35, 0.33 | 0.5 s; 0.05 s |
| `find / --server 17` | 1.41, 1.34 | 0.29, 0.34 | 0.6 s; 0.05 s |
| `export /`, one run | 17.5 | 12.9 | 15.2 s; 12.1 s, of which half are its writes of 4 KiB |

`du` takes about 75 ns of a node's CPU for each entry. Computed for 200 million entries on 16 nodes with a core each: 1 s. That size was not measured.

Medium trees got slower. Medians of 11 alternating runs, in milliseconds:

| Files | `du`, before and now | `export`, before and now |
| --- | --- | --- |
| 200, one page | 20; 20 | 18; 19 |
| 5,000 | 20; 55 | 28; 65 |
| 50,000 | 30; 56 | 89; 108 |

In a system call trace, most of the difference was a new client with its TLS handshake for each replica. A later trace, at 42 ms against 20, divided it further: 7 ms for the first TLS context and handshake,
which any cut needs, 2 ms for each replica's own context, and the rest for three handshakes and the pin. Connecting to one replica alone would save about 9 ms. It is not built, because the other two would
then get no release, and keep the old pages for 10 s after each `du`. One client for all replicas would save the contexts, and needs control requests that never move to another node.

## Pacing

`peak` at 25,000 operations a second, on the same three cores and without real-time priority, beside `du /` in a loop. Each pair of runs alternated with two without a scan. `u` is the utilization of the event loop.

| Pause, in durations of the page | Lookup p99 without a scan, ms | With it | `du`, seconds |
| --- | --- | --- | --- |
| 20 (u - 0.25) | 2.8, 2.8 | 6.6, 7.7 | 0.6 to 1.0 |
| 200 (u - 0.1)², after 200 ms of saved pauses. Chosen | 3.6, 2.7 | 3.8, 4.5 | 1.7 to 4.6 |

The low priority of the thread alone did not protect the loops. An idle `du` and a backup took as long as before. This host missed the lookup SLO without a scan too, so the runs do not show that the SLO holds.

## What went wrong

- A slow reader of the output blocked the loop that sends the keep-alives, so `export | less` would have lost its cut after a minute. A second thread runs that loop meanwhile.
- The retry of a cut asked for the feature version again. The client's cache answered inside the call, under the driver's mutex, and the command hung. One combination seed of 40 found it.
- A pin skipped each suspected shard, as a rename does. With slow disks the coordinator suspects its own shard, which alone names the subtree's directories. So a cut without that shard counted as complete, and `find` aborted.
  A combination seed found it. The round that verifies the pins had the same gap, by reading and without a test. Both now refuse, and the command retries.
- A test killed and restarted the only node to make an export fail. The export succeeded: the replay of the log pins the same cut again.

## What it costs

A scan beyond one page needs a leader on each of its shards, and holds their writes below its path for a few commits. A long export can fail on nodes that are short of memory, as a backup does.
Below feature version 6 it needs the admin role. The libraries' `walk` and `get_disk_usage` still read the live tree.
