# One clock, or an outage, expired the trash and the garbage delay early

Found by the history, lifecycle and core testers, all models.

## How it showed

With two nodes on each of three hosts and one clock two days ahead, a full restart or a partition of 30 s delivered all garbage and purged
the trash. A clock that ran 8% fast shortened the delay by 8%, short partitions by 0.3 s, and pauses of one node by 5 s. A tree that was removed after an outage of 25 hours,
before the second host was back, was purged after five minutes.

## Cause

Both periods were measured in issue time. That is a maximum over all nodes, which is right for retries and wrong for expiry: any one node can
advance it. It also lags after an outage, until two domains are heard. And a node that heard only its own host dropped its confirmed time,
counted as synchronized, and could log a write with its own clock.

## Fix

- `GetWallTimeBounds` returns the medians of the clocks' lower and upper bounds, or the outer ones of two clocks. It needs two clocks, and
  allows for the round trip and for a local rate error of an eighth.
- Timestamps also have the upper bound, and expire only by the lower bound and the issue time together. The trash has such a list too. A removal
  carries its timestamp, or gets one when its leader has bounds again.
- Clock messages are handled in a task of their own, because the loop's cached time may precede a pause.
- A confirmed time outlasts isolation, and a leader takes no write until it has heard another host, unless it needs none.

## Rejected

| Idea | Problem |
| --- | --- |
| Don't raise the issue time from logged writes | Then every removal after an outage is dated too early, not only the first |
| Date a tree with the later of the issue time and the wall time | A host that starts alone with a clock that has stood still has both behind |
| Count logged monotonic time | A leader's fast clock still shortens it, and an outage would not count |
| The outer medians of any even number of clocks | Built first. In 2 of 300 simulated seeds, several clocks stayed wrong, and nothing was delivered |
| Only the wall time | Clocks that are set back and then corrected would expire everything in between |

## Test

`tests/simulation/scenarios/host_clock_test.cc`.

The random simulation had missed this bug: each node had its own clock, and nothing compared a delivery with the true time. `RandomExpiryTest` does
both. Of its first 30 seeds, 2 catch the injected bug `expiry_trusts_one_clock`, and 5 `renamed_host_is_another_clock`. Without them, 300 seeds pass.

## Cost

A location waits up to 0.25 s longer. Nothing expires while a leader hears no other host. Trees that an earlier release removed stay for
24 hours from the upgrade.
