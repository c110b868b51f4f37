# The cluster tests used up their port ranges

**Symptom.** In one full run of CI, 503 cluster tests failed with "no free port range", and the later ones passed. Earlier runs of the same tests had passed.

**Cause.** Each test cluster takes one of 150 ranges. After it stops, its TCP connections stay in `TIME_WAIT` for 60 s, and the probe's `bind` refuses the range. Eight workers had started over 150 clusters in a minute.
A faster machine makes that more likely. A loop that reserves a range and closes one connection in it reproduced the limit: its 151st reservation succeeded after 61 s.

| Option | Decision |
| --- | --- |
| Wait for a free range | Taken. It holds for any rate, and the wait is at most 60 s |
| Probe with `SO_REUSEADDR` | Tests that bind a node's port themselves would then fail by chance |
| More ranges | It only moves the limit |
