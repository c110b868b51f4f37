# While a quota's shard was down, each other shard got the whole limit

Found by a tester of release 0.2.0, a model. It is what [the earlier fix](quota-lapses-without-its-shard.md) left open.

**Symptom.** A quota had 90 of 100 entries when its shard failed. Two other shards raised the usage to 296.

**Cause.** Without an answer, a shard compared only its own usage with the limit.

## The rule

Each shard has a replicated *ceiling*: the usage up to which it may grow during a silence. The ceilings add up to at most the limit, and only an answer of the quota's shard
raises their sum.

Each poll carries a *share*, the headroom divided by the number of shards. A shard keeps its *allowance*, the ceiling minus its usage, between half of the share and all
of it. It logs three quarters, so the next log entry needs a change of a quarter of the share. Writes far below the limit log nothing, and a create does no new work.

The ceiling is stored in the partitions' restrictions, and only its sum over the shard matters.

| Event | Effect on the ceilings |
| --- | --- |
| A new leader, a restart | None |
| A split or a merge | Divided or added, on one shard |
| A migration | The partition takes its counted usage and an equal part of the allowance. The rest stays. The decision names what was sent, so both shards agree |
| A rename to another shard of the quota | As much ceiling moves as usage |
| A rename from outside | None, so the entries count as growth. The directory's partitions learn the limits from the transaction |

The quota's own shard has a share too, which is unusable while it is down. It covers the one inexact moment: a source can renew its allowance just after a migration took
a part of it, before the next sum shows the gap.

## Rejected

| Option | Why not |
| --- | --- |
| Log the usage when the silence begins, and allow the share from there | The 3 s until the silence is noticed would be free. A partition that migrates to a new shard in that time would get a second share |
| Round the share down to a power of two | A usage that moves around a boundary logs on every shard at every poll. The range has hysteresis |
| A counter of growth that each write decrements | It costs each write, and cannot classify a background count: after a large split the correction is no growth, and after a large rename it is |
| A ceiling for each partition | One hot partition among 1,000 would get a thousandth of its shard's allowance |
| The shards poll each other | It would make the whole headroom usable, but needs a million polls for 1,000 shards, and each side of a network partition would still use all of it |
| Refuse all growth | One shard with the quota of `/` would stop the cluster |

## Traps

- **Renames within the quota are never refused.** In a first design they moved no ceiling. A job that creates in `tmp` on one shard and renames into `final` on another then
  never grew on the first shard, and had no limit at all.
- **A poll must not wait for a larger allowance.** A fast writer needs one at each poll, so with slow commits every poll would time out and hide the usage. A poll does wait
  for a smaller or a first one, so the ceilings are in place when `quota set` returns.
- **A refusal at the ceiling does not mean that the quota is full.** It is marked `is_local`. A delete ends it, and a new leader of the quota's shard does not adopt it as
  `quota_exceeded`.
- **A sum that lacks a migrating partition gives too large a share.** Polls carry none until the gap has lasted 0.7 s.
- **A quota on one partition has no restriction.** A directory could migrate out of it up to 250 ms before the first poll. The start of the migration now adds one.
- **The share needs the version gate, although this release never logs it.** The first commit sent it at any version. A reader of that commit, a model, saw that a leader of
  0.2.0 copies the whole answer into its log, unknown fields included (`FeatureVersion5SendsNoShare`).

## Corrections after a review

A tester, a model, found five gaps. Both fixes change only what a leader proposes, from feature version 6 on.

**A fast writer reached 2,013 entries of 100.** The ceiling applied only after a query had timed out, about 3.5 s into the silence. It now applies at the first tick
1.25 s after the last contact, while the query is pending, which is within the 2 s of a healthy quota. A shorter delay would refuse writes on a shard that gets no polls yet
and queries once a second. A check in each write would be exact, but would refuse a healthy burst above the allowance, and would sum the shard's partitions for each write.
The cost: a writer that has used its allowance can get `unavailable` during a slow failover of the quota's shard.

**An estimate raised allowances.** After a rename of 3,000 entries between two shards, one shard finishes its count before the other, and the sum lacks or repeats them.
Polls now carry no share for 0.7 s after a sum has an estimate or a transfer, and a shard raises no allowance while its own usage is an estimate. Withholding the share for longer
would keep allowances from shrinking under steady renames. The tester's timing no longer failed, nor did 24 delays of the silence: the phase of the rename in the poll
interval decides. Of 150 pairs of phase and delay, 30 failed before the fix and none after it.

## What remains

- A share is at least two entries, so a nearly full quota can be exceeded by two entries for each shard. With a share of 0, a shard would refuse on the old usage of others alone
  (`OutdatedUsageOfOtherShardsRefusesNothing`).
- A shard ignores its ceiling for up to 1.5 s of silence, and then checks it four times a second.
- Growth of the last 2 s before the silence has lowered no other allowance. See [directories that enter a quota](quota-admits-directories-without-its-shard.md).
- If a shard is cut off while the quota's shard runs, the others can use the whole headroom, and it can use its share too.

**Tests.** `quota_ceiling_test.cc`, and `SilentQuotaOwnerTest.SumOfAllShardsStopsAtTheLimit`, which was expected to fail.
