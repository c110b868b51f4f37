# An import into a slow shard timed out while it made progress

**Found by** the lead developer, a model, in cluster tests under ThreadSanitizer. Line 1 of an import timed out after 10 s, while 93,810 later lines
succeeded. The unchanged programs do the same over a link of 3 Mbit/s, or with a node that gets 2% of a core. `restore` failed in the same way.

**Cause.** Each of up to eight threads has its own client with 2,048 pending creates. At a few thousand creates a second, most become overdue. A shard
serves overdue writes with its spare capacity, and the other threads' new batches leave none.

**Fix.** `BatchLimiter` lets one batch run at first. Each batch that takes under a quarter of the timeout allows one more, and a slower one halves the limit.
Retrying the lines was rejected: a create in doubt may have been applied and then deleted, and a restore would bring that file back without its data.

**Test.** `test_slow_import.py` failed three times of three without the fix, and passed six of six with it.

**Cost.** None was measurable: 100,000 lines took 0.7 s on loopback and 18.5 s at 5 Mbit/s, before and after, in one run each.

**Not fixed.** Separate imports share no limit, although each shrinks its own. A node that was stopped for over 99% of the time still failed an import.
