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

**Limit.** A read that arrives through a relay gets no notice, because a relay forwards only one reply. It leaves the window when a retry reaches a replica.

**Tests.** `DependentCallsTest`. On real nodes the slowest unrelated read takes 39 ms, and the slowest create as long as the stall of 1 s. Both had timed out after 10 s.

**Cost.** One small reply for each such read. While one read is late, a replica reports every read in doubt at once.

**Two regressions of that fix.**

- A lasting backlog starved a refused rename after its destination had resumed, as a tester of the fix, a model, found. One dependent call now
  goes first every 500 ms, and a successful rename releases the others (`BacklogDoesNotStarveRenamesAfterTheirDestinationResumes`).
- Notices during a handover made each waiting write confirm its own route. Those 2,200 notices preceded an overload of the destination, and
  `WriteToSlowDisksIsAnsweredOrRefusedWithin500Milliseconds` measured 514 ms. Reads that wait for an import now get no notice, so the bug stays
  open for them, without a test.
