# A watch under asyncio.wait_for never listed again

**Found by** a model as tester: with `interval_s=5` and `wait_for(anext(watch), 2)`, no change arrived in 30 s.

**Cause.** Each step waits at least half an interval before its first listing, and a cancelled step left no trace. A signal handler that raises did the same to the blocking watch.

**Fix.** The iterator remembers since when its steps have had no result. After one interval, the next step lists at once. Keeping the cancelled call running would be simpler, but a cancelled call must send nothing further.

**Test.** `test_interrupted_watches.py`.
