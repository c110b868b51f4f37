# The checker of allowances ignored the interval between two checks

**Symptom.** A fixed seed of the combination simulator failed: a quota with a limit of 6 grew to 32 entries while its shard was down.

**Cause.** The product kept [its promise](../../docs/quotas.md#while-the-quotas-shard-is-down): a shard checks its allowance four times a second, and a fast writer overshoots by what it writes in one interval.
The shard had refused creates for 5 s, so dozens of them were retrying. Deletes then gave the allowance back, a check ended the refusal, and 29 creates succeeded in the next 0.18 s.
The checker had no term for that interval. It had passed only because the workload alone creates a few files in one.

**Wrong guess.** We first suspected the known issue of a directory that enters just before the outage. No directory had entered.

**Change.** For each shard, the checker exempts the entries that still exist and were added in the 270 ms up to that shard's last successful call: 250 ms, and 20 ms for commits in progress.
Each earlier interval ended with a check that found allowance, so its entries count. A shard that never refuses thus still fails.

**Sensitivity.** With a product that was changed never to enforce a ceiling, the old and the new clause failed the same 2 of 48 seeds with `quota_teams`, the new one 0.3 to 0.5 s later.
A product whose polls carry no limits passed 40 such seeds with the new clause; the old one was not run on it. The directed tests in `quota_ceiling_test.cc` remain the main check.

| Rejected | Why |
| --- | --- |
| A larger constant | The burst depends on the number of waiting clients. Any constant hides a small steady excess |
| A check in each write of the product | [It would refuse a healthy burst, and sum the shard's partitions for each write](quota-limit-granted-to-each-shard.md#corrections-after-a-review) |
