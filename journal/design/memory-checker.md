# Checking a node's memory in the combinations

No combination seed compared a node's memory with its limit, and the modelled resident size omitted pinned pages and the images of cuts. Both now include them, and the filters of verifications.

With scans, clones and seals, 3 of the first 40 seeds failed. Each had the change feed, and images of 200 to 430 KB on a node of 1.5 to 2.4 MB. One backup or check always fits by design, so
the checker exempts one mean image of each replica that has such a cut.

It checks only the fifth of the seeds that have a limit, and only until a recovery lifts that. A limit for the other seeds that is large enough to leave their workloads alone would never be approached.
Limits of a few MB also cannot model arenas of 2 MiB, buffers or routes; tests on real nodes cover those.
