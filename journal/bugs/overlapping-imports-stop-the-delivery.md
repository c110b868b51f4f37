# Overlapping imports stopped the delivery of garbage

Found by a model as tester in the [fix for imports in close succession](imports-starve-the-collector.md), and listed as a known issue. It was never released.

**Cause.** A command waited for a starved collector only while no shard had a suspension, because a killed command's would have delayed every later import by 5 minutes.
Commands that overlap always see one, so none waited, and no verification could run.

**Fix.** A shard's leader notes how long each suspension of an import or a restore lasts. It asks for the pause also while it is suspended, unless one suspension is older than twice the longest that has ended
during the reader's wait, plus 3 s. So new commands wait, the running ones end, and the verification runs. While a command waits, that verification is [not paced](../design/verification-pacing.md).

**Cost.** A command may wait for the end of the running ones, within the same 5 minutes. After a kill, the next command may wait in vain until the suspension has that age.

**Still open.** The commands of release 0.3.0 do not wait. Each of them, and any other, stops the delivery while it runs, as before.

| Alternative | Why not |
| --- | --- |
| Always wait, up to 5 minutes | One killed import, or one of hours, would delay every other by that |
| Running commands send a heartbeat | It needs a thread beside their searches, and a new field. A long import would still delay all others |
| The gateway refuses the suspension of an old command | That command would fail after its timeout, although it follows its manual |

**Tests.** `OverlappingSuspensionsStopNoDelivery` and `SuspensionOfAKilledCommandAsksForNoPause`.
