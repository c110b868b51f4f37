# Two copies of each small file

In 0.1.0, one flipped bit in `identity` made a node rename its intact log to `discarded-*` and join under a new id. On two nodes of three,
that stopped the cluster. `log.manifest` had the same effect, and a second discard replaced the files of the first. The evidence
against old disks is in the log, and seeds come from the configuration and the map, so there are three small files.

Only the chosen option was built; the others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Two records in one file | Does not survive a deleted or truncated file |
| Two files with sequence numbers | Needs a new format, and a second reader for 0.1.0 |
| Two files, the primary written first | After a crash between the writes, the node acts on the new value while the copy is old. If the repair then fails on a full disk, later damage reverts the value. So a failed repair would have to stop the node |
| Two files, the second copy written first (chosen) | The fallback is never older than a value that was read or acknowledged, so a repair may fail. A directory of 0.1.0 is only a case of a missing copy |

Reverting matters for each file: the first node's identity loses its bootstrap settings, the manifest's generation reveals a lost segment, and the map has
the revocations. A write now takes four syncs instead of two. All such writes are on background threads, and no request waits for one.

An I/O error takes precedence over damage in the other copy, so the node exits and can try again. Two siblings turned up: an I/O error or an unknown version in
the map counted as "no map", and a missing identity discarded the log even on a node that knew no other node.

If both copies of the identity are lost, or the only copy in a directory of 0.1.0, the node still quarantines its log.
