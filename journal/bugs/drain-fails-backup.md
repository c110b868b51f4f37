# A drain made a backup fail

**Found by** the membership tester, a model.

**Symptoms.** Three hosts were drained during a backup. It failed with "no replica of shard 1 can serve the cut". So did one `admin check`.

**Cause.** A cut lives only on the replicas that have applied its command. A new replica starts from a later snapshot.

**Fix.** `backup` and `admin check` start again with a new cut, up to four times, if they fail with `unavailable` and a shard's voters have changed.

Keeping voters while a cut is pinned was rejected: a long backup would then hold up drains and repairs.

**Test.** `test_backup_starts_again_when_a_drain_removes_its_cut`.

**Cost.** The work of the failed attempt is repeated.
