# One team's seals blocked those of all others on a shard

**Found by** a model as tester. It was a known issue.

**How it showed.** A team sealed 3,072 directories on one shard. Another team's first seal there got `no_space`.

**Cause.** Each seal takes a partition, and the limit for seals counted only the shard's total.

**Fix.** From feature version 7 on, a shard has 384 further partitions for seals. A quota may take one while it has fewer partitions on the shard than remain of those.
So the team that holds most is refused first, and each further team leaves half of the remainder. A share of the first 3,072 was rejected, because it would refuse seals that the last release accepts.
Directories outside all quotas count as one team, so they can still block each other.

**Test.** `tests/cluster/namespace/test_seal_limit.py`.
