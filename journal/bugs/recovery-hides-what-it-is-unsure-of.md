# A recovery hid what it was unsure of

Model testers found these on real processes, in 0.2.0.

## A refused delete was applied, and its data freed

A leader logged a delete alone. Its successor renamed the file and refused the retry. A recovery from the former leader committed its whole log, did not name the file, and delivered the location.

Discarding the end of the log is no fix: the same disk results if a follower had the entry and the write was acknowledged. So the survivor lists the paths of the entries after its
commit index in the first command of the incarnation, with the garbage sequence before them.

Cancelling the locations from that sequence on was not enough:

- A removed tree queues its locations later, in the background. Those trees now become ordinary garbage. The shard does not record which entry removed which tree, so a committed
  removal that is still being erased leaks too.
- A transaction releases locations on other shards, when the reconciliation delivers its commit. A record that the survivor had not seen committed is marked, and its intents queue nothing.

Truncating a long list would omit findings, so the deepest paths are replaced by their directories. The list includes entries that the survivor discards as overwritten. A first draft
left them out, but a replica that suspects a fork keeps them, and a path too many costs less than a second copy of that rule.

The probe reports a replica as loading until it has replayed its committed log. Otherwise the locations of the whole replay could leak.

Without the new field's effect, all six simulations of these cases fail. Below feature version 6 it cannot be logged, and the report says so.

## A contact of any age confirmed the map

A survivor that was paused or cut off could be replaced unnoticed. The check only asked whether a node had ever reached the controller. It now asks when.

The proposed limit was `replace_after_seconds` plus the garbage delay. That is too long: a file that is deleted at the start of the partition waits out its delay while the replica waits
for its replacement. With 20 s and 35 s, the simulator delivered the location after about 40 s, and the sum accepted the recovery. The limit is the larger of the two.

A paused leader of the controller answers its own reports until it steps down. A confirmation of each reply by a quorum would cost an idle cluster a round for each report. Instead, replies after a gap
count only once they have lasted 4 s.

The cost: with a delay of 0, an operator who takes over 20 s to recover the controller needs `--accept-freed-data`. The simulation that accepted a survivor after 40 s asserted the bug.
A replacement can also start early: after `admin remove`, for a move, or if the survivor was down before the last contact. The report warns of that.

## The report was incomplete or lost

- The shards forgot the findings while the report was still in the buffer of the standard output. It is now flushed first.
- `data_freed` came from a walk of the recovered shards, so a second run missed a file that had moved. The walk of all shards, which followed anyway, now finds them.
- The text and the JSON had separate lists of warnings. The text also named only 20 directories and referred to `--json`, which cannot be run again after the recovery.
