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
By reading, each commit resets the path's series of aborts, so the other waiting cuts yield for another second.

**Second fix.** After the first commit with priority, the cuts of the path keep it for three times the yield time. In the simulator, 400 readers started within 20 s beside 12 loops of migrations, a tenth of them scans:

| Variant | Readers served in 10 s | Median, s | Migrations |
| --- | --- | --- | --- |
| Never yield | 400 | 0.8 | 171 |
| Priority for one commit, as before | 207 | 9.3 | 456 |
| For 1 s | 397 | 2.2 | 356 |
| For 2 s | 398 | 1.8 | 308 |
| For 3 s: chosen | 396 to 400 | 1.4 to 1.5 | 265 to 280 |
| That, and only a second commit ends a series | 400 | 1.3 to 1.5 | 267 to 271 |
| Only two commits in a row, or as many as there were aborts | | | `ScansCancelNoHandover` fails |

The variant with a second commit still lost 3 of 1,200 readers without scans, so the simpler one stays. The test is `ContinuousMigrationsAndManyReadersBothProgress`.

**What remains.** Pins conflict with each other, and a retry is the youngest transaction again, so readers are not served in order. On real nodes and a host with a load of 64, 3 of 342 cursors still timed out beside 12 loops, against 11 of 310 before. With a load of 160, 17 of 373 did. Each figure is one run, so the gain is shown only in the simulator, and the bug stays open.
A client could state how long it has waited, and skip the yield. That was not built: with many loops most retries would be old, and migrations would starve again.
