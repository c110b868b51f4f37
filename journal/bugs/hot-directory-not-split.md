# Some hot directories were never split

**Found by** the overload tester and the membership tester, both models.

| How it showed | Cause | Fix | Test in `balancer_test.cc` |
| --- | --- | --- | --- |
| 30,000 renames a second into one directory saturated its leader for 25 s, with no split and no warning | Only client frames were sampled, and a rename counted for its source | The splitter samples each destination. The load report also counts the renames from other shards | `RenamesFromOtherShardsSplitTheirDestination` |
| 60,000 creates a second in batches of 16 caused no hot split | A frame counted as one write | Each item counts toward a sustained rate | `EachItemOfASmallBatchCountsAsAWrite` |
| Nodes that restarted while the controller was down split nothing | The hints came only from the controller | Until the first reply, a node derives hints from its cluster map | `RestartedNodesSplitAHotDirectory` |

At first the items counted toward a burst too, and `SlowCommitsPostponeASplitWithinCapacity` failed: the writes that new clients hold for one
round trip arrive in batches, and looked like five times the real rate.

Storing the last hints would have needed a file, and they would be no fresher than the map.

**Cost.** A leader decodes and resolves a quarter of the items of small batches twice, and a quarter of the destinations of renames.
