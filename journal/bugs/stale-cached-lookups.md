# A cached lookup was older than `max_staleness` allows

**Found by** the clients tester and the connector tester, both models.

**Symptoms.** After its own `mkdir("/run/rank-1", parents=True)`, a client got `not_found` for `/run`, which another rank had created. After a
suspend of the host, a result was 6 s old with `max_staleness=1`.

**Causes.** A write invalidated its path and the descendants, but not the ancestors. The age came from the monotonic clock, which stops in a suspend.

**Fix.** A write also removes each cached result that says that an ancestor is missing or is a file. The age is the larger of the monotonic and the wall
clock's.

**Tests.** `LookupCacheTest`.

**Cost.** One search for each ancestor in a write of a client that has cached results, and one more clock reading in a cached lookup.
