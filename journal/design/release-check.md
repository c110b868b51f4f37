# The first whole run of the release check

`scripts/check-release` was written before most features of 0.3.0, and had never run from start to end. All figures are single runs on 16 to 18 cores of a host with a load of 40 to 140.

## What had stopped working

| Stage | Problem | Change |
| --- | --- | --- |
| Fuzzers | Clang 14 cannot compile libstdc++'s range views, which the product now uses | Clang 22. The linter parses every file with that version, so CI notices the next such break. Avoiding the views would have lasted until their next use |
| Injected bugs | The script searched whole test programs in turn for each of 95 bugs, and none of its cluster tests had a clone | A table of checks, below |
| ThreadSanitizer | It passed, but none of its cluster tests had a mount, a backup in parts or a damaged disk | 191 cluster tests instead of 15. They had no report either. One test of a mount's memory is omitted, since the instrumented process grows by 37 MiB where 25 are allowed |
| Optimized programs | It did not build the library that shifts the clock, which a test of the fixtures preloads | It does |
| The wheel's test, in CI | It skipped itself in a Python without the module `wheel`, as CI's is | It borrows that one module from Debian. Borrowing Debian's `setuptools` too failed twice, from its directory and from its wheel: it works only in Debian's Python |

## Finding the check for each injected bug

One pass through the script's test programs takes about 20 CPU minutes, by their times in CI, and a bug that only a late one catches pays for all of them. We did not run that search.

A program that was not kept ranked the tests for each bug. It used the words that a test shares with the bug's name and file, whether one commit added both, and the test's duration.
With 6 s of tests for each bug, it found 65 of 95 in 3 CPU minutes. Larger budgets found 11 more. Cluster tests catch 16, and only random seeds the other 3.

`tests/injected_bugs.txt` has the result, and the stage takes under 5 minutes after its build. The table names no seed, because each change of the product shifts them. The script has no fallback to a
search: a test that stops catching its bug has become weaker, and should fail the release.

The script proves that a check fails with the bug and passes without it. It does not prove that the check fails for the bug's reason.

## Results

The whole run, at ce72bd16 with 4,000 seeds instead of 20,000, took 49 minutes and 280 CPU minutes.

| Stage | Seconds, with its build | Result |
| --- | --- | --- |
| Optimized programs | 690 | 66 tests passed |
| 4,000 seeds | 148 | Passed |
| 800 combinations | 456 | **Failed,** and stopped at its fifth failure, after 422 seeds |
| Fuzzers | 194 | 8 targets, 10.7M inputs, no finding |
| Injected bugs | 838 | All 95 caught |
| ThreadSanitizer | 608 | 668 unit and 191 cluster tests, no report |

Three of the five seeds were [a false alarm about clones](../bugs/narrowed-checker-exemptions.md), and one was a gap in the model of quotas. One was a real hang: a node kept a control request
that a removed replica had dropped. All are fixed. CI's 180 fixed seeds had none of them, so the new seeds are the stage that pays.

The three loaded scenarios of the independent check joined the script during that run. They ran at 6512b1be, on the ordinary build, and so did three other stages again:

| Stage | Result |
| --- | --- |
| Independent check | All three passed, in 841 s. The check of an unhealthy host gave no verdict, since the test's own host had stalled |
| 4,000 new seeds | Passed |
| 800 new combinations | **2 failed:** [a false alarm about quotas](../bugs/quota-checker-misses-an-entering-partition.md), and [an open bug of the change feed](../bugs/no-cursor-after-recovery-of-an-unused-shard.md) |
| Injected bugs | **3 were missed,** and are caught again |

We had taken any failing test for a stable check, which was wrong. Two of the three bugs were caught by 20 fixed random seeds, which had shifted; scripted tests catch both. The third test paused a leader
only after a rename, so it probably depended on when the followers heard of a commit. A new test pauses the leader at the instant of that commit. `expiry_trusts_one_clock` still depends on fixed random seeds.

**So the script has not yet passed as a whole.** While the bug of the feed is open, about one combination in a thousand fails, by this small sample, and a default run has 4,000.

## A fresh machine

A minimal Debian 12 from `debootstrap`, in a chroot with two cores:

- `scripts/demo` installed its packages, compiled without a cache, and passed, in 20 minutes and 35 CPU minutes.
- The pytest part of `scripts/test` took 39 minutes with its one worker: 1,869 tests passed, 46 were skipped and 5 failed. Four failures came from the chroot: no `/etc/hosts`, `nsenter` leaving the root
  directory (twice, now fixed), and the path in `/proc/self/exe` after a new mount namespace. The fifth needed a simulator that we had not built.
- The C++ tests were not built there. Each system header that they include exists there.

In a second one, `apt install` of the optimized package sufficed for a cluster, `peak`, and `mount -t ridgeway`.

## A partial run on four cores

The stages ran one by one, at a host load of 55 to 160. **The script has still not passed as a whole.**

| Stage | Result |
| --- | --- |
| Injected bugs, with 300 seeds | 103 of 105 were caught. Both others are caught again, below |
| Large clusters, a new stage for the three disabled tests | Passed, in 30, 36 and 262 s |
| 600 new seeds and 200 new combinations, at dd45dddd | Passed |
| Fuzzers, 20 s each | 8 targets, 2.7M inputs, no finding |
| ThreadSanitizer, at a4b8536c | Passed: 718 unit and 205 cluster tests, one skipped, no report |
| Optimized programs; the loaded scenarios of the independent check | Not run |

- `mirror_frees_renamed_file`: the verification dropped the wrongly queued locations before the test's collector saw them. The test now counts the queue within a delay, and finds 6 instead of 3.
- `fork_replaces_stopped_voters`: `GracefulForkRestartTest` passes with the bug at all 16 sync latencies, of which two once failed. We did not trace whether it misses the race or a later fix covers it. Five tests of `RecordedHistoryTest` and two of `status` fail, and the table names one of the former.

## The whole run before 0.3.1

At 01a5a2cb with 4,000 seeds instead of 20,000, on 14 jobs at a host load of 30 to 180, the script took 79 minutes. **Nine of its ten stages passed, so it has still not passed as a whole.** It was not repeated after the later fixes.

| Stage | Seconds, with its build | Result |
| --- | --- | --- |
| Optimized programs | 909 | Passed |
| 4,000 seeds | 217 | Passed |
| 800 combinations | 621 | **Failed,** and stopped at its fifth failure, after 585 seeds |
| Large clusters; fuzzers; injected bugs | 332; 277; 625 | Passed |
| ThreadSanitizer | 700 | 718 unit and 207 cluster tests, no report |
| Independent check: `loaded`; `five-replicas`; `upgrade` | 359; 412; 309 | Passed |

Three of the five seeds were a bug of the product: a new replica had no memory limits until its node's next measurement. The other two were [false alarms](../bugs/false-alarms-of-cursor-expiry-and-settings-warning.md).
About 1,500 further seeds gave two more false alarms and [an open bug](../bugs/former-copy-blocks-recovery-of-a-new-shard.md). All eight seeds pass on their own commits with the corrections, the last because the simulated operator now follows the command's advice.
At one failure in 500 seeds, a default run of 4,000 should be expected to find more.
