# Scans starved migrations, splits and merges

**Found by** a model as tester of the core.

**How it showed.** Beside 10 `du` a second by a read-only credential, with a round trip of 10 ms, `admin migrate` of 100,000 entries failed after 34 to 52 aborted attempts. Hot splits were cancelled too.

**Cause.** The pin of each cut cancelled the handovers below its path.

**Fix.** The prepare of a scan's or a change cursor's pin asks to yield. The leader refuses it while a hold below its path is proposed or applied, and checks again after a wait for a lock. The cut aborts, and the client retries.
Once the cuts of a path have aborted for 1 s without a commit, their coordinator no longer asks to yield. Nothing is logged, so it works at every feature version, and a cut that commits is the same as before.

| Option | Result |
| --- | --- |
| Always refuse the pin | Built as a control. 12 loops of migrations then starved the scans. |
| Use the pause of updates | Not built. It ends after 500 ms, misses hot splits and pins that waited for a lock, and quota changes also set it. |
| Let the pin wait | Not built. Its lock on the destination can block the handover. |
| Each participant limits its own refusals | Not built. A cut needs all shards at once, and a different one may refuse each time. |
| The coordinator limits the refusals | Chosen. |

**Cost.** Beside continuous handovers, a scan starts about 1 s later. The tester's script completes its four migrations in 8.5 s. It had 3 aborted attempts on a machine with a load of 55; its control had 0 to 5 there.

**Tests.** `ScansCancelNoHandover`, `ScansCancelNoHotSplit` and `ContinuousMigrationsStarveNoScan`.

**What the fix broke.** A model as tester ran 6 to 12 loops of `admin migrate` at a round trip of 10 ms, beside 24 to 64 readers. 25 of 749 calls of `get_change_cursor` timed out, against none before, when a third as many migrations completed.
By reading, each commit resets the path's series of aborts, so the other waiting cuts yield for another second. Keeping the priority for a while after a forced commit was not tried. The fix stays, because the former bug let a read-only credential stop the balancing.
