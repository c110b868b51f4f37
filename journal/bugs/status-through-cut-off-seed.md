# `status` reported a serving cluster as down

**Found by** the operations tester, a model, with a revoked seed that was cut off: 36 of 80 commands printed NOT SERVING.

**Cause.** The command printed the view of one random seed. The revocation played no part.

**Fix.** If that seed reaches no controller, the command asks all seeds, and prints the status of one that does.

**Test.** `test_cut_off_seed.py`. **Cost.** Without a controller, `status` takes up to 2 s longer.
