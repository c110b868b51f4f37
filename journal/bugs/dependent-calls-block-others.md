# Calls that waited for a paused shard blocked a client's calls to a healthy one

**Found by** the history tester, a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 150 lookups, or 8 listings, below the destination of an undecided rename failed the client's other reads of that shard | The replica sent nothing for a read in doubt, so it kept its slot in the window | After 20 ms the replica sends `kOverloaded` with `unavailable`, and keeps the read. The client frees the slot |
| With 50 renames into a paused shard, creates that had become overdue were never sent | The retries of the renames went first, and got no answer that could open the overdue window | Calls that wait for another shard have their own queue, after the other overdue calls |

The retries of these calls still need the budget or the overdue window. Unsent renames with the same destination join their queue, so that a large batch does not
overtake its own writes in doubt.

**Failed attempt.** The source marked its refusals of renames into a suspected shard. Renames of files wait in the queue of their destination, and get the ordinary refusal
after 450 ms, so the creates still failed. The client now infers the cause from a refusal without a send interval.

**Tests.** `DependentCallsTest`. On real nodes the slowest unrelated read takes 39 ms, and the slowest create as long as the stall of 1 s. Both had timed out after 10 s.

**Cost.** One small reply for each such read. While one read is late, a replica reports every read in doubt at once.

**Two regressions of that fix.**

- A lasting backlog starved a refused rename after its destination had resumed, as a tester of the fix, a model, found. One dependent call now
  goes first every 500 ms, and a successful rename releases the others (`BacklogDoesNotStarveRenamesAfterTheirDestinationResumes`).
- With notices during a handover, `WriteToSlowDisksIsAnsweredOrRefusedWithin500Milliseconds` measured 514 ms, and up to 597 ms with 40 seeds. The first guess
  blamed writes that confirm their own routes, and the notices were left out for handovers. But the delays were the same without those confirmations. A trace showed that 225
  lookups made 2,200 attempts, because each notice caused a prompt retry. The replicas kept them all, and answered them together. The retry now waits for
  three times the read's age, up to 500 ms, and the 40 seeds give at most 458 ms. Waiting for its age alone gave 482 ms.

## Handovers and relays

Reads that waited for a handover, or came through a relay, at first got no notice, and still blocked the others. Both get one now. A relay forwards it, and keeps the
read for its answer. A notice replaces the timeouts that made a client check its route, so a read that stays in doubt checks it too.

**Tests.** `ReadsThatWaitForAHandoverBlockNoOtherCall`, `RelayedReadsInDoubtDelayNoOtherCall` and `ReadInDoubtAtAFormerOwnerRechecksItsRoute`.

**Cost.** If the answer to a read in doubt is lost, or its replica fails, the read takes up to 500 ms longer.
