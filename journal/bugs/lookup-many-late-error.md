# lookup_many took one timeout for each 2,048 paths to fail

Found by the client tester, a model.

**Symptom.** With a shard down and `timeout=1`, 60,000 paths raised after 30 s.

**Cause.** The batch went on after the error that decided its result.

**Fix.** It starts no further group, with `max_staleness` too.

**Test.** `test_lookup_many_stops_at_its_first_error`.

**Cost.** None. Batches of writes have a result for each item, and still try them all.
