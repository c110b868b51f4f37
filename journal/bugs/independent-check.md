# Independent check of the promises

`tests/independent/run [--duration SECONDS] [--seed N]` records what clients send and receive while a real cluster
fails, and prints a verdict for each promise. It needs root, fsspec and `scripts/build`, takes over 10 minutes on 12 cores, and
exits with 1 on a violation. `--check DIRECTORY` judges a kept history again.

This review was made by a model that did not write the system. It worked from the requirements, `README.md` and
`docs/`, and never read `bench/verify/`. It read parts of `src/` only to diagnose the slow rebuild below, and to list the
injected bugs. The check uses the Python client, `ridgeway` and `ridgewayd`, and has its own model, search and backup reader.

## Method

Five nodes run in a private network namespace. Eleven client processes run throughout: contended operations on small
trees, renames between flat directories, batches, scans, forks, backups, and a restricted client. Some time out after
100 ms. The balancer is on, and two threads split, migrate and merge at random. Each write stores a unique token.

| Subject | Faults |
| --- | --- |
| Process | Kill one or all, SIGTERM, pause, kill the controller's majority, overlapping faults |
| Network | Isolate a node, separate peers only, random one-way links, 10% and 40% datagram loss, resume a deposed leader |
| Disk | Emptied, replaced by an old copy, rolled back in the same inodes, flipped bytes in logs, snapshots and the map |

An emptied or old disk starts together with a lagging replica while the only current one is down, so a wrong vote loses data.

## Promises

| Promise | Source | Check |
| --- | --- | --- |
| P1: acknowledged writes survive | guarantees | A walk of everything, after all faults and a kill of all nodes |
| A shard without a majority answers nothing | guarantees | Probes of each shard while two nodes are down |
| P2: linearizability, with errors, directory renames, cycles and `remove_tree` | guarantees | A search for an order, for each tree |
| A deposed leader serves no stale read | replication | A lookup of the successor's write, sent to the resumed leader |
| P3: a name exists once; never the new name and then the old | guarantees | Backups and the final walk; a search for each renamed file |
| P4: a migration delays a write by at most 500 ms | guarantees | Latency in the rounds without node faults |
| A write is applied at most once, also after `outcome_unknown` | guarantees, clients | A token has one id and version; no uncontended write fails; the searches |
| `unavailable` and namespace errors mean never applied | guarantees | Nobody observes such a write's token |
| A write that is retried while its partition migrates away and back takes effect once | guarantees, architecture | Replies are dropped across both migrations, with current and stale routes. Each write must succeed, and a deleted file must not return |
| P5: a paused or overloaded shard at most doubles others' p99 | guarantees | Alternating windows |
| A scan has each stable entry once, and only entries that existed; `server` filters | guarantees, clients | Each scan against each path's lifetime |
| A scan that misses entries because its root changed fails | guarantees, clients | `list` and `walk` of 12,000 files, split or not. After 100 entries the root or its parent is renamed, or the root is removed or replaced |
| `max_staleness` bounds the age and reflects own writes | clients | The search, with an earlier invocation and an order constraint |
| A batch's items are independent operations, with results in order | clients | A search for each item |
| Ids are stable and unique | Implied by `id` and `restore` | Ids and creation tokens are a bijection |
| `if_version` has one winner | clients, operations | Directly, and in the search |
| A backup is one moment | operations | One instant explains all flat files; an atomic read in each tree's search |
| `restore` keeps names and attributes | operations | A walk of a new 3-node cluster equals the final walk |
| `walk`, `backup` and `restore` reach paths of up to 16 KiB | operations | A path of 15 KB, made by renames, is in the final and the restored walk |
| fsspec never takes an unavailable shard for a missing path | clients | Ten methods, while the shard's majority is paused |
| A forked child may use its parent's client | clients | A parent and two children write at once |
| Grants and revocation apply | security | Forbidden reads, writes and renames under all faults; revocation across a restart |
| A rotation of the ticket keys fails no request | operations, security | A busy, an idle and new clients, over four routine rotations (one with a node down) and one with `--retire-previous` |
| A new client is served while a seed is paused | clients, guarantees | Five new clients write to and read from every shard, for each paused node. Their latency is not limited |
| Service and failover go on without the controller | operations | New clients, with its leader and a follower killed |
| One faulty node, or SIGTERM, fails no request | operations | No request with the default timeout fails |
| Damaged disks recover; no node exits; `admin check` is clean | configuration, replication | After each round, and at the end |

A time limit is inconclusive if its control stalls too: for P4, a sleep with a synced write takes over 100 ms; for P5, an
echo between two processes has a p99 over 0.5 ms, or doubles along with the lookups. A check without evidence is
inconclusive too. `test_doctored_histories.py` shows that each check can fail.

Not checked: power loss (a kill keeps the page cache), `no_space`, five replicas, drain, import, the C++ client,
TCP-only clients under faults, wrong clocks, seeds whose host names change, rotation of the CA, the refusal of retired tickets,
the automatic rotation after 24 hours, P5 for writes, new clients and shards that share an overloaded node, and the stall targets.

## Results

All runs were on a 32-core VM with a load average of 60 to 110 from other work. Every promise but P5 passed in each.

| Commit | Operations | Fault rounds | Longest write for P4 | P5, paused (p99 in us) | P5, overloaded |
| --- | --- | --- | --- | --- | --- |
| `6edbf14` | 194,155 | 15 | 52 ms | Inconclusive: 1,624 to 1,722 | No overload; see below |
| `5dcc33c` | 253,546 | 21 | 52 ms | Passed: 948 to 882 | No overload |
| `70b2be6` | 245,328 | 18 | 112 ms | Passed: 1,548 to 1,722 | Inconclusive: 1,512 to 2,040 |
| `1c93849` | 242,750 | 17 | 313 ms | Inconclusive: 969 to 1,969 | Passed: 1,521 to 1,655 |

Only the last run had all of the present faults. The P5 passes are weak evidence: the busy machine raised the baseline to
1 ms or more, which can hide a smaller delay. Repeat them on an idle machine.

The whole check also ran on the `inject-bugs` build (`RIDGEWAY_BUILD_DIRECTORY`, `RIDGEWAY_BUG`), for 4 of the 11 bugs:

| Bug | Violated, among others |
| --- | --- |
| `lose_migration_tail` | P1, P2, P3, listings, backups |
| `vote_from_old_disk` | P3, at most once, unique ids; nodes aborted |
| `client_new_sequence` | At most once, refused writes, P2 |
| `skip_read_confirmation` | Nothing at first; with the deposed-leader fault, P2 and P3 |

## Findings

- **A rebuild starves on a saturated host.** After an emptied disk, `settled` took 13 to 36 s, for shards of a few MiB.
  Requests were served meanwhile, but with two copies. A leader reads old log entries and snapshot blocks on the
  `ridgeway-bulk` thread, which runs at nice +10. In about 7 s of one rebuild, that thread ran for 0.3 s and waited 6.7 s
  for a core, on each of two nodes. No promise bounds this time. That work now has [a higher priority](../design/background-priority.md).
- **The guarantees are narrower than the requirements,** and say so: P4's 500 ms hold only without node faults, and P5
  excludes shards that share a paused node. The check follows the guarantees.
- **The documents omit** that `remove_tree` of a file fails with `not_a_directory`, that ids survive renames and are
  not reused, and how soon a revocation applies. The check allows 2 s.

## Mistakes in the check

- The first model let `remove_tree` remove a file, and so reported violations. It now requires the error. The same
  history was checked again, and not recorded again.
- Two Python processes of batched lookups took only 42% of a node's core, so they were no overload. The flood now also
  keeps 256 scans of 20,000 files outstanding.
- Random partitions and pauses missed the injected bug `skip_read_confirmation`. The deposed-leader fault was added for it.
- Only 8% of the trees' renames succeeded, because files took the directories' names. Names now mostly suit the operation.
- Commands had no timeout, so a run hung after an injected bug had crashed the nodes.

## Review of changed checks

A model that wrote neither change reviewed two corrections of checks. Requiring `not_directory` for `remove_tree` of a file is as
strict as accepting its removal, and matches `rmdir`. The simulator's wait for a deposed leader to step down adds a condition, and
removes none.

## Run at `4d482af`

24 of the 26 checks passed and none was violated. Both checks of P5 were inconclusive, since the machine was also building and testing.

## Check before release 0.1.0

A second model, which read neither `src/` nor `bench/verify/`, updated the list from the present documents and added six checks,
for 32 in all. Their experiments run after the P5 windows, except that the long path is created before the final walk. No earlier
limit, timing or workload changed. These are all of the complete runs, on 6 cores of the 32-core VM, beside other work. Steal time is
the sum over all cores, from `/proc/stat`.

| Commit | Last change of `src/` | Seed | Operations | Fault rounds | Steal time | Longest write for P4 | Checks other than P5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `2ea26eb`, before a rebase over documents | `6287b40` | 0 | 310,981 | 24 | 47 s (0.7%) | 31 ms | 30 passed |
| `2ea26eb` | `6287b40` | 1 | 276,075 | 24 | 169 s (2.6%) | 54 ms | 30 passed |
| `7b40df4` | `7b40df4` | 2 | 279,000 | 22 | 120 s (1.9%) | 31 ms | 30 passed |
| `e916895` | `7b40df4` | 0 | 290,879 | 23 | 25 s (0.4%) | 18 ms | 30 passed |

No run had a violation. P5, as the p99 in us without and with the fault:

| Run | Paused | Its control | Overloaded | Its control |
| --- | --- | --- | --- | --- |
| 1 | **Passed:** 766 to 761 | 289 to 231 | **Passed:** 657 to 906 | 234 to 402 |
| 2 | Inconclusive: 3,014 to 3,140 | 2,542 to 1,685 | Inconclusive: 3,391 to 4,216 | 2,769 to 2,185 |
| 3 | Inconclusive: 3,907 to 4,761 | 2,936 to 2,891 | Inconclusive: 3,768 to 3,883 | 2,500 to 2,425 |
| 4 | Inconclusive: 1,300 to 1,895 | 1,506 to 1,299 | Inconclusive: 655 to 1,314 | 202 to 736 |

P5 has one conclusive pass, and it predates `7b40df4`: the host's noise prevented one on the last commit. During the P5 windows,
steal time was 4.6% in run 3. In run 4 it was only 0.25%, but half of the VM's cores were busy. That run's overload ratio of 2.01
is just over the limit, while its control rose 3.6 times, so it shows neither a violation nor isolation.

The new experiments also ran alone, twice. They passed on the release build. With the injected bug `client_new_sequence`, the retry check had 21
findings. The other five new checks have been seen to fail only on doctored histories.

The guarantees now also exclude from P4's 500 ms an overloaded shard or network, and from P5 the shards that share saturated
nodes, for which the manual then reported 2.9 times. The requirements have neither exclusion.

## Check before release 0.2.0

A model that wrote none of the system ran these checks on the release build of `5ab390d`, without profile-guided optimization.
The load average of the 32-core VM was 15 to 110, so the runs test correctness and not latency. No run had a violation.

| Run | Size | Result |
| --- | --- | --- |
| `tests/independent/run --duration 300` | 530,691 operations, 57 faults | 30 checks passed. Both of P5 were inconclusive, because their control stalled. Longest write for P4: 261 ms |
| `verify --nodes 5 --faults all --duration 620 --seed 71` | 2.1M operations, 135 rounds | Passed. Longest write for P4: 208 ms |
| The same with 4 nodes and seed 72, beside `peak` | 1.4M operations, 102 rounds | Passed, 287 ms. `peak` had no wrong answer in 4 runs of 140 s |
| That cluster again for 150 s with seed 73, without `kill_all` and `mixed` | 469,318 operations, 31 rounds | Passed, 169 ms. `peak` had no wrong answer and no failed request |
| `ridgeway-simulate`, from seed 500,000 | 4,000 seeds | Passed |
| With the workload below, from seeds 600,000 and 610,000 | 500 and 40,000 seeds | Passed |
| `scripts/check-injected-bugs` | 13 bugs | All caught: 11 by a seed, and `accept_old_confirmation` and `commit_old_term` only by a Raft test. `vote_from_old_disk` needed 1,946 of the 2,000 seeds |
| 0.1.0 with 4 nodes, all killed under `peak` during directory renames across shards and two migration loops; then started with the new programs | 3 clusters of about 250,000 entries | Every acknowledged create and rename of the check was there, and each directory was whole and under one name |

`peak` offered 100,000 operations/s to 500,000 entries. That enabled the paths of a loaded node: each node completed commits through
io_uring and wrote over 30 snapshots, and segments were packed up to four times. `admin check` passed on the clusters of `verify`
and on the upgraded ones.

Beside `kill_all` and `mixed`, 1,689 requests of `peak` failed, and in one run the generator did not send another 996,394. Its
processes, sampled in the next run, waited for a core for over half of the time.

### Findings

- **Streamed renames were hardly tested under faults:** 3 committed in 500 seeds. A fifth of the seeds now rename a directory of 300
  files between the two flat directories, and 983 committed in 500 seeds, at 0.09 s of CPU for a seed. As a test of the workload, the
  stream was changed to commit before its chunks were acknowledged; 2 of 200 seeds then failed.
- **No seed had the small disk reserve** that 30% were meant to have, because a later assignment overwrote it. It now applies.
- **`check-injected-bugs` did not end.** With `client_new_sequence`, seed 1 ran for over 8 minutes and used 3.5 GB, probably because
  that bug also resets the retry backoff. Seed 14 had long failed. The simulator now exits when it reaches `--max-failures`.
- **A few lookups stall for seconds when one node of a loaded cluster fails.** The longest of `peak` took 6.4 s while the longest write took
  0.7 s. In one comparison with `kill,pause`, it took 3.3 s, and 3.0 s with 0.1.0. The cause was not found, and the host was overloaded.
  The stall targets need a run on an idle machine.

### Review of the code

The review covered log commits, packing and recovery, snapshot storage and transfer, read rounds, datagram appends, the lazy follower,
copy-on-write in the page tree, the directory cache, the client's call pool and timer, and the connection warmer. It found no defect.
It did not cover the job scheduler, LZ4 batches, the splicing of a leaf's bytes or the client's route cache. A lost last append costs
at most two heartbeats, 80 ms. That an io_uring commit survives a power loss rests on reading the code (`RWF_DSYNC`), and on no test.

| Changed test | Verdict |
| --- | --- |
| `AbandonFreesSpaceAfterFullDisk` | As strict. The writer now buffers, so it needs larger blocks to reach the disk |
| `LoadedHostTest` | As strict: the same limits now count both lanes. The range for read rounds moved from 50-150 to 45-65 with their longer interval |
| `PlacementTest` | The entry counts and the number of new shards follow the new policy, and are still exact. Only a new test allows a spread of 2 |

### Open gaps

- A node keeps one identity for each certificate that was ever presented to it. Pending requests hold plain pointers to these for an
  unlimited time, so eviction needs a reference count on the path of every request. Only the cluster's CA can add to that number.
- A client's first create on a shard that logs only removals waits, and ends with `outcome_unknown`. `no_space` would be a wrong answer,
  because a duplicate of the datagram can be applied later; see [the options](../design/resource-limits.md#refusing-a-create-without-a-log-entry).

## Follower reads, relays, hot splits and the host cache

A model that wrote none of these mechanisms added checks for each, and for P4 under overload. On 3d0ed17 they found that a flood over
TCP starved all datagrams of a node; see [stream reads](../design/stream-reads.md).

| Check on 4677b40 | Result |
| --- | --- |
| `tests/independent/run --seed 2` | All 40 promises passed, over 472,540 operations |
| `ridgeway-bench verify --nodes 5 --faults all --duration 200 --seed 82` | Passed |
| `ridgeway-simulate --first-seed 8000000 --seeds 8000` | Passed |

One run on a slightly earlier commit ended early, because a node exited on signal 1. The end of its log shows no error, and the sender
of the signal was not traced.

## Garbage, trash, quotas, conditional writes and `recover-shard`

A model that wrote none of these features added 12 checks from the documents, for 52 in all. It read `src/` only to diagnose the P4
finding below. The checks are a second scenario, with its own cluster, because after the first one a run would have taken about 15 minutes. It
repeats all 17 faults, while directories split and migrate. The balancer is off, since a split would make an exact quota inexact.

| Promise | Source | Check |
| --- | --- | --- |
| Each released location is delivered | freeing-data | Each location that a client ever saw is delivered, or is in the final walk of `/` and the trash |
| No location of a live or trashed file is delivered | freeing-data | No call that starts after a delivery sees the location. Updates and replacements keep some locations. A refused write's location is never delivered |
| An acknowledgement ends the delivery, and nothing else does | freeing-data | Three collectors, which drop a fifth of their batches |
| The delay holds locations back, and `restore` removes its files' locations from the queue | freeing-data | Backup, delete, kill all nodes, restore half, set the delay to 0 |
| A removed tree's path is free at once; a restore keeps ids, versions and locations | freeing-data | Walks by a second client before the removal, in the trash and after the restore. Trees have 8 or 300 files, on one or several shards |
| Of a restore and a purge, or of two restores, exactly one succeeds | freeing-data | Two clients call at once |
| `replace`, `if_version` on `update`, `rename` and `delete`, and `update_many` are linearizable | clients | The search, for six writers of four names in a split directory |
| A quota in one partition is exact | quotas | The search, with entry and byte limits in the model, while the directory migrates |
| A quota across shards refuses, and accepts again, within 2 s; it refuses no delete and no rename within it | quotas | The usage alternates between the limit and half of it. Probes follow a fault and 2 s, so they do not measure the 2 s |
| An exact usage is right, and omits the trash | quotas | Equal to a walk, for nested quotas above the removed trees |
| `recover-shard` refuses while the shard has a leader; afterwards writes succeed, a lost node exits, and `admin check` passes | operations | Two nodes are lost, twice; the second time with the controller's majority, if the placement allows |
| A recovery loses only the lost shards' last writes and what moved into them, duplicates no file, and frees no live file | operations, recovery | The survivor misses creates, deletes, renames across shards, and a migration in each direction. The documented exception is allowed: a file that left the shard and was deleted |
| P4: a write under overload is answered or refused within 500 ms | guarantees | The earlier check accepted a refusal at any time. Four more writers now time out after 510 ms |
| P4: a write ends within 500 ms while the destination's leader is paused | guarantees | Five migrations, paused at a random time |

Not checked: the purge after 24 hours or for memory, grants on the trash, the trash and quotas in a restored backup, a restore from the trash into a
full quota, the refusals of `restore`, the 15 s after which a quota lapses, `--allow-empty`, and an interrupted recovery.

### Findings

- **`overloaded_count` omitted refusals.** One of 8,200 writes under overload had no result and no counted refusal after 510 ms. Six more runs
  with an instrumented client had four such writes. Each had received `overloaded`, but for an earlier attempt, and the client dropped that reply before it
  counted it. The statistic now includes it.
- **Two mistakes in the check** gave false violations. The follower readers began with a file index that an earlier workload had left, and
  so looked up a file that never existed. And P3 took a directory's `mtime_ns` for a unique token, but the ancestors that the trash
  creates for a tree share one. It now skips the token of a trashed directory that no `mkdir` wrote. Their paths must still be unique, and a client's
  entry that is both live and trashed is still a violation.
- The first version of the new checks expected a usage to saturate at 2^64 bytes, and the word "majority" in the refusal of `recover-shard`.
  The documents promise neither.
- **`recover-shard` took a loading survivor for an empty one.** Run 1.5 s after the survivor's start, it failed and advised `--allow-empty`. It now waits
  until every replica has loaded its state.

The author of the checks also wrote the two fixes of the product. Nobody else has reviewed those, or the corrections of the checks.

### Runs with seed 301

On `c0c902e` the run **failed**: 34 checks passed, 17 were inconclusive, and "recovery and admin check" was violated. No answer was wrong, but both scenarios
aborted, because the cluster served but had not settled 90 s after a fault. Since `0355d06`, a leadership returned only 192 s after its node's third
stall. `65c5083` limits that delay to 30 s.

On `13959b1`, which has that fix, the same seed had **no violation** in 1,301,421 operations: 50 checks passed. Both of P5 were inconclusive, because
their control stalled. The run covered 215,698 delivered locations, 3,410 removed trees and two recoveries. The longest write for P4 took 83 ms,
49 ms under overload, and 333 ms with a paused destination.

## An attempt to run it in CI

Two runs of 7b1cf93 on a busy host failed, so `.ci/run` did not call it at first. Neither had a lost write or a wrong answer.

- Both checks of relays had no evidence: on a faster machine the three replicas served the 80,000 reads/s themselves. Sharing one core was not
  enough in a full run. With three busy loops on that core too, three runs of that experiment alone had 640 to 972 relayed answers.
- The search for `max_staleness` took over 6 minutes, in a quadratic set-up. One key now takes 1 s instead of 42.
- **P5 under overload missed in one of the two runs:** the p99 rose from 0.6 to 1.6 ms, in all three windows, and the control's from 78 to 107 µs.
  The other run had 0.9 ms in both phases. The cause is not traced.

A run takes 12 minutes, and uses about four cores. So CI builds the sanitizer preset and lints beside it, under `chrt --idle`. It passes
`--known-issue` for that miss.

### Two wrong turns with that miss

- The observed leader has the overloaded leader as a follower, and an overdue read round waits 1 ms. But rounds to all voters did not lower the p99.
- On a loaded host, an echo through the cores of the observed leader and its other follower rose as much as the lookups, while the control on
  the client's core did not. A reviewer, a model, showed that such a control also excuses a leader that is itself busy, so it was dropped.

### Runs on an oversubscribed host

Of three runs of 932e965 at load averages of 30 to 77 on 32 cores, one passed every check. Two did not settle within 90 s of a fault. That repeats on two
busy cores, where a build with extra logging showed the cause: a node that gets under a quarter of the CPU time that it needs declines its leadership, by design.
