# A tree was purged at exactly 4,096 trash partitions

Found by the core tester, a model. The limiter counted the partition `/../trash-SHARD` itself, which `status` omits. It no longer does.
`TreesStayAtExactlyThePartitionLimit` in `tests/simulation/scenarios/trash_test.cc` shows it. The fix costs nothing.
