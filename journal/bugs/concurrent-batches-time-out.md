# Many concurrent batches of one client timed out

**Found by** a tester of the client's fixes, a model; 95d95ac does the same. 100 threads each called `update_many` with 10,000 items of one shard, and
81,000 items timed out. Eight threads did the same work in 4.7 s, without an error.

**Cause.** Each batch kept 2,048 items pending, and an item's timeout runs from its start. The items waited over 500 ms in the client, became overdue, and then followed all newer ones.

**Fix.** A write batch starts with an equal share of 2,048 items. Its `BatchWindow` doubles while items take under 125 ms, and halves, down to that share, while they take over 250 ms.
A single batch behaves as before. On real nodes, the 100 threads took 5.2 s without an error; before, 12.8 s with 41,000 errors.

400 threads with `lookup_many` failed in the same way, in 243 of 400 batches. Lookups use the same window, with shares of 8,192.

**Rejected.** With one limit for all batches, those for a paused shard would block the others.

**Failed attempt.** With shares of 4,096 items, some still expired on a simulated shard that applies 6,600 writes a second. So did 5% of the lookups, with shares of 32,768.

**A regression,** found by a tester of the fixes, a model. The window first opened only after a round of a whole timeout. A batch that also had items for a healthy
shard measured slightly less, and took up to nine timeouts. Half a timeout now opens it.

**Tests.** `ConcurrentBatchesTest`. Two of its tests bound the fix's cost, and pass without it.

**Cost.** Concurrent batches need a few more round trips, and one more timeout to fail on a shard that is down. If every write takes over 250 ms, write batches are together
only as fast as one. A shard that needs over 500 ms for 2,048 writes is still overloaded: at 2,200 a second, 5% of the items expired, and 66% before.

**Open.** Even a single batch loses items to timeouts on such a shard: 3% at 2,200 writes a second, and two thirds if each disk operation takes 300 ms
(`KnownIssueItemsOfOneBatchExpireOnASlowShard`). A window that could shrink to an eighth of its share was tried. It left 0.2% and two thirds, and made a batch
four times slower on disks of 100 ms.

Another attempt paused a batch while one of its items was over 1 s old. That ended the failures of one or two clients on a saturated shard, but not on slow disks, and eight clients
had 2,243 in place of 58. A smaller window in addition did not end them either, so neither change was kept.
