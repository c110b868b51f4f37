# The trash was purged with memory to spare

Found by five testers, all models: history, lifecycle, overload, caveats and backup.

## How it showed

- A burst of creates or updates, or a follower that caught up, purged every tree on nodes at 70% of their limit.
- A restarted node added a lagging replica's trash to a current one's, and purged for a sum that had never existed.
- `rm -r` of a tree above a tenth of the limit purged it within 0.2 s, with every older tree, on a node at 14%. A restored backup did the same.
- Many removals, or removals of deep paths, took nodes to three times their limit, and then blocked creates.

## Cause

`TrashLimiter` acted on one 125 ms sample of the growth budget, which a forecast also sets to 0, and then selected every tree. The rule of a
tenth ignored free memory. A removal adds a directory for each component of its path, and reserved nothing. A purge request handled 16 KiB of
paths, so removals outran it.

## Fix

- The rule of a tenth is gone. `ShortageDetector` needs a measured shortage in all 24 samples of 3 s, and asks for 3% of free memory.
- Only a replica with a confirmed read in the last second offers trees. The states of other replicas that have a leader are subtracted from the
  need. Nothing is selected while a replica loads or reclaims. A request expires, so a partition cannot deliver it late.
- `SelectTreesToPurge` takes the oldest trees that cover the need, and drops those that the others make unnecessary.
- The trash can now fill a node, so whatever needs memory must be able to displace it. The budget has `eventual_growth_bytes`, and creates
  and a migration's chunks wait if they fit into that. Placement counts trash as free. A node refuses a snapshot that does not fit below 85%, which
  is a shortage; with no trash of its own left, it asks the sending leader to purge.
- A removal reserves its bytes, and one request purges up to 4,096 trees, in steps.

## Wrong guesses

- The resident size need not fall after a purge, so a need that is computed from it alone would purge everything, 3% at a time. The detector
  credits the state's shrinkage. Its first version kept the whole earlier capacity, and so missed a shortage that buffers caused.
- A migration could announce its size to the destination's nodes. That is a forecast, and the size is unknown with the balancer off.
- With the garbage queue on, a purge frees no location until a collector acknowledges it. Counting them as freed, or as kept, both purge too much.
  They count as freed only while the delay is at most 5 s and the queue shrinks, and the backlog is then subtracted from the need.

## Regressions

A tester of the fixes, a model, found that any garbage delay made the trash of wide files look useless to purge, so creates failed until it expired.
A short delay now counts as prompt. With a long one, enough trees are purged to cover the need once their locations are collected.

Creates still failed during that delay. Now the queued locations may take 4% of the limit above the threshold for creates. The measured shortage
starts the purge as before, so nothing is purged or delivered earlier. That memory was meant for pinned pages, which now have a bound of their own.

The rest is inherent. The trash may be purged only when the node is full. From then on each purged location must stay for the delay, since a reader may have
looked it up in the trash just before. So during one delay no location's memory is freed, and creates at a rate R need R times the delay beyond a full node.
No reserve covers every delay. Only a purge on a forecast, or a queue on disk, would. Beyond the reserve, the error and `status` name the delay
(`ErrorAndStatusNameALongDelay`).

A tree with a part on an unavailable shard was selected again and again. It is now skipped after 3 s. If no other tree was left, the creates of healthy
shards waited for its purge until their timeout, and a snapshot waited for ever. After 10 s without progress they no longer wait. The trash of a
shard without a majority itself must stay: it is replicated state, and the missing replicas may have restored the tree.

## Test

`tests/simulation/scenarios/trash_memory_test.cc` and `tests/unit/node/shortage_detector_test.cc`.

## Cost

Creates can wait 3 s when a node fills faster than 1% in 3 s. A snapshot that ends above 85% starts 3 s later. Snapshots and backups include a
larger trash.
