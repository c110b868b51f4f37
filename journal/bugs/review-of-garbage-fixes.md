# Review of the fixes to the garbage queue's start and to recoveries

A model that wrote none of these changes reviewed [the queue's start](../design/start-of-the-garbage-queue.md) and [the recovery's report](recovery-hides-what-it-is-unsure-of.md).
It ran each case once on real processes, unless a count is given.

## Found

| Finding | Result | Suggested rule |
| --- | --- | --- |
| `garbage enable` succeeds while a restore with the queue off has yet to create copies of trashed files | A purge during the restore freed the data of 1,000 live files. After SIGKILL or SIGTERM of the restore, a later purge freed 743, without a message | Such a restore holds a suspension from its start |
| The search compares files with each other, but not with the backlog | After the deletion of one of two owners, `admin check` printed `ok`, `garbage enable` succeeded, and the other's location was delivered | The queue counts as an owner |
| Under an upgrade hold, a recovery only warns of uncertain writes | It named no path, and delivered the released location | Return both in the probe, which is not logged |

[The fixes](garbage-review-fixes.md) followed. None is a regression. The command of 0.2.0 also ends the suspension `shared-locations` without a check, and omits uncertain writes from its report. The manual already requires the new command.

## Held

- A killed `garbage enable`, then its repetition. Twelve pairs of concurrent ones during renames and migrations: two commands asked to be repeated, and no suspension remained.
- A restore of shared trash that got SIGKILL or SIGINT, then `--merge`, a purge and `garbage resume`.
- `garbage enable` and `garbage resume` directly after the removal of a split tree of 100,000 copies.
- An uncertain update, and an uncertain purge of the trash with and without a partition on another shard. Each was named, and nothing was delivered.
- A paused leader of the controller that was cut off and replaced: its recovery needs `--accept-freed-data`. So does a recovery of the controller on nodes of 0.2.0.

## A paused node deletes its replaced replicas

A regression script pauses a node until it is replaced, kills all others, and resumes it. Since the fix of failed TLS writes, that node deletes its replicas, so the script has nothing to recover.

The paused node's kernel keeps its connections open, and buffers about 17 KB on each. The leader's `kRemoval` is near the end. The resumed node reads 16,709 bytes and replies, which
fails with `EPIPE`. In system call traces, 0.2.0 then closes the socket with the rest unread, and the present build reads to the end.

**Verdict: no regression.** 0.2.0 also deletes all four replicas if the lost nodes send no reset, as after a power failure (3 of 3 runs). A leader sends the notice only after the commit of a
membership in which a current voter has replaced the node. The group then had three copies elsewhere, and the deleted one counted toward no quorum. The cost is that this stale copy cannot
help once all three are lost. Keeping removed replicas for a while would change that, and would be a new feature.

With the node's incoming packets dropped during the pause, the script reaches its check: 0.2.0 brings the freed file back, and the present build refuses (3 of 3).

## The first `garbage enable` needs every node

**Verdict: a right fix.** A node that is cut off cannot be told from one that will be replaced and later be the only survivor. The error names the node and both remedies.
The script on repeated administrative commands stops at this refusal. It passes with its checks unchanged if its set-up first runs `garbage enable` or `garbage disable`.

## The exit status of `admin check`

With 100,000 shared locations and the queue on, it exits with 0, and `--json` has `"ok": true`. A scheduled check would therefore miss a state in which the next delete destroys data.
Users would expect status 1. Only one regression script depends on 0: its set-up creates two owners, and uses the check as a barrier. It does not read `ok`.

## Changed tests

The cluster tests were run, and the simulations were read.

| Test | Verdict |
| --- | --- |
| `test_restore_safety.py`: two owners | As strict. It now expects the paths, and `test_shared_locations.py` covers the whole restore, which must succeed |
| The same file: warnings of trashed copies | Stricter: a refusal of `garbage enable` replaces a warning |
| The same file: `--merge --to` after a rename | Removed with its behaviour. It contradicted the former expected failure `test_merge_resumes_a_copy_of_renamed_files`. Accepted, since `--to` without `--merge` already made such copies |
| `SurvivorThatRanUntilTheLossIsAccepted`, from 40 s to 10 s | Accepted. After 40 s that survivor has the same inputs as one that was replaced after 20 s, so the test asserted the bug. 40 s is still tested with a garbage delay, and two new tests expect the refusal |
| `KnownIssueSurvivorWithoutGarbageSettingsRestoresAFreedFile`, deleted | Accepted: it bypassed the command that has the check. A cluster test covers a node that is down. No test was found for a voter that is up and has not logged the settings |
| `RefusedWriteIsReportedWithoutTheController`, and the ids of two recoveries | Exact assertions of what the fault model promises replace the expected failures |
| The three deleted `test_known_issues_*.py` of lost nodes, recoveries and restores | Each of their four cases has an ordinary test in `test_recovery_fault_model.py` or `test_shared_locations.py` |

Not tried: wrong clocks, a full temporary directory, over 8 million locations, and an uncertain rename between shards.
