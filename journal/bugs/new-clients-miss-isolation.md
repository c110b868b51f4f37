# New clients, a job's start and a checkpoint miss P5

**Found by** the benchmark ([isolation.md](../design/isolation.md), [cost-of-bug-fixes.md](../design/cost-of-bug-fixes.md)). Not fixed.

**Cause, for new clients.** A handshake needs 1 ms of CPU time at normal priority, and a saturated real-time loop leaves 1.25% of its core.
Four pinned nodes on a shared host, `isolation --clients 2000 --rate 10000 --overload-rate 200000 --duration 18`:

| Policy of the loops | Cores of the four nodes | A new client's lookup p99 ratio, two runs |
| --- | --- | --- |
| Real-time | 4 | 4.6, 3.8 |
| Real-time | 8 | 2.6, 1.1 |
| Normal | 4 | 1.0, 1.5 |
| Normal | 8 | 1.4, 1.6 |

Other work ran on the spare cores too, and the benchmark voided the windows of the real-time runs. So the table only agrees with the cause, as does the run with a spare core in isolation.md.

**Not tried.** A factor of 2 needs half of the core, during a handshake. That would add about 1 ms to the lookups of every shard of the node, and let a storm of handshakes halve its capacity in an overload.

**A job's start and a checkpoint.** The simulator does not show them: 150,000 new clients or creates a second raise the lookup p99 of other shards by 1 to 2%. It has
neither handshakes nor the kernel's work, and its clients need no CPU. Their cause is unknown.

**Tests.** `CoreThrottleTest.KnownIssueSaturatedLoopMoreThanDoublesTheDurationOfAHandshake` is expected to fail. It checks the share of the core, and makes no handshake.
`BurstIsolationTest` has the two simulated cases, which pass.
