# A sweep and a verification dropped each other's entry

Found by the combination simulator in the first version of the [verified delivery](../design/verified-delivery.md), which was never released: objects of clones leaked in 11 of 180 seeds.

**Cause.** `garbage sweep` queues one candidate of a location, and then drops its other candidates. A verification whose cut fell in between saw such a candidate as a holder, and dropped the
queue entry. Nothing had the location then. The same happened if a sweep dropped a candidate in favor of an unmarked owner that was deleted after the sweep's cut.
The design's exhaustive model had missed both, because it took a sweep for one step.

**Fix.** A shard moves each candidate that holds an entry to its garbage queue before it answers the scan. If one is gone by then, the verification fails, and the next cut lacks it.
With a sweep of two steps, the model finds both leaks without this rule, and none with it.

| Alternative | Why not |
| --- | --- |
| Candidates are no holders | The model finds a loss: the delay would not cover the release of a shared file |
| The sweep queues every unowned candidate | It fixes only the first case, and only for the new command |
| A verification that meets a candidate fails the running sweep | Each sweep beside a collector at delay 0 could fail |
| A sweep queues all candidates, and leaves the search to the verification | The locations of live clones would stay in the queue for the delay, and `admin check` would report them |

**Tests.** `CandidateThatASweepDropsLaterLeaksNothing` and `HeldCandidatesMoveToTheQueueUnlessOneIsGone`.
