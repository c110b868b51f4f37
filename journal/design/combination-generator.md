# One generator for all features and operator commands

## Problem

Testers, all models, found nearly all earlier bugs of recovery, garbage, the trash and quotas. The seeds of `ridgeway-simulate` could not: they never ran quotas with
garbage, had no limit that refuses, and had no recovery, restore or added node. The logic of `restore` and half of `recover-shard` could not run in the simulator at all.

## Running the commands

| Option | Result |
| --- | --- |
| Move restore and the garbage guards behind an interface like `recovery::ClusterAccess` | Not built. They use blocking clients, scans, cuts and the importer's threads, so the interface would repeat the client. The steps that stay in the command would stay untested, as those of `recover-shard` had |
| Replace the clock and the client's symbols at link time | Not built. It needs no change of the product, but breaks silently with each new call |
| Put the seam below the client, and run the whole command line | Chosen. `ClientContext::Impl` became abstract, and `Environment` has the clock, randomness, output, signals and threads. No command's logic moved |

Each command runs on a fiber, so several block at once, and scripts are sequential code. A killed command cannot be unwound by an exception, because destructors such as that of a cut
wait for replies. Its machine is disconnected instead, and it runs on until its calls time out.

## The oracle

A model from the clients' answers alone loses track after each unknown outcome and each recovery. So `StateObserver` reads the latest applied state of each shard after every event, and
the checkers compare answers with it. It counts entries itself, and uses no usage counter or timestamp of the product. The garbage settings come from the operator's commands. Polling takes
about a tenth of a run's time.

The price is that a wrong result of an apply, equal on all replicas, can pass. `ridgeway-simulate` keeps its check of linearizability for that.

## Skipping hours

Setting all wall clocks forward looks like a fault of all clocks, which no promise covers. `SkipTime` advances the monotonic clocks too, as if all machines were suspended. My first
version then expired no trash: the watermark counts 21 samples, not time. So 21 further skips of 15 s follow.

## Patterns

A uniform mix seldom keeps a quota at its limit for the 2 s that shards may take, while no leader changes. So `quota_teams.cc` has patterns, and an outage that excludes other faults.
Faults also wait for a step of a transaction. I had read the journal's earlier bugs of these features before I wrote the patterns and checkers, so finding those again says less than
finding new ones.

## False alarms

| Alarm | Cause |
| --- | --- |
| Leaks and erased last copies in a third of the seeds | The observer omitted the partitions of the trash |
| A create passed a full quota; a quota had limits that no state shows | One step applied two writes. The model now adds the bounds of the states between them |
| A leak with the queue off | The model took `garbage resume enable` for `garbage enable` |
| A tree expired after five minutes | Hours were skipped between its removal's call and its commit |
| An exact usage with limits that it never had together | `get_quota` joins the last round's usage with the present limits. The manual does not promise one instant for both, so each is checked alone |

## Finds

- [A restore leaked objects](../bugs/restore-onto-another-file-leaks.md), in 1 of the first 200 seeds.
- [A recovery never completed](../bugs/recovered-controller-never-reports.md), in about 1 of 300.
- [A quota stayed full while its partitions migrated](../bugs/quota-lags-during-migrations.md), in 2 of 180 seeds.
