# Small nodes with five replicas become full early

Found by a tester of the fixes, a model. Five nodes of 128 MiB with `--replicas 5` were filled, a seventh of the entries was removed, and they were filled again at once.
On busy cores, some fills ended with a lasting `no_space` 5 to 12% below the usual count.

It first looked like a regression, because prebuilt programs of d24d5c9d passed 20 of 20 runs. A revert of the suspected fix (`unreserved-memory.md`) did not help.
Built with the release preset, d24d5c9d itself failed 2 of 4 runs.

The probable cause, which was not traced: buffers take the resident size to 85%, and the memory account keeps the state's size of that moment as its maximum until the
resident size falls below 80%.

**Fix.** The account drops that maximum once the resident size, with a state of that size, has been below 83.5% for 10 s. The node then fills up as it would without the burst.

**Tests.** `PeakOfBuffersDoesNotLowerTheCapacity`, and `FewDeletesLeaveTheNodeFull` for the hysteresis. The effect on real nodes was not measured.
