# A retry table's limit fell below its size

A developer, a model, found it with a seed of the simulator, and another traced it. All writes of a shard waited for up to five minutes.

A table may take what the node's other tables leave, but those always keep half of an equal share. When they grew, the first table's limit fell
below its size, and it refused even known clients until idle ones expired.

The limit now stays a sixteenth above the size, up to the node's total. That admits no new client, and each known one has a quota. The cost is that the
tables of a node can together exceed their fifth of the memory limit by those quotas. `OtherRetryTablesDoNotStopAKnownClient` in
`tests/simulation/scenarios/memory_limit_test.cc` shows it.
