# `import --mirror`, and updates that free no location of their input

## Problem

A rename in the source shows as a new path with an old location, and a path that is gone. Removing the old file would queue a location that the new file has.
`import --update` had the same fault when two files exchanged locations.

| Option | Result |
| --- | --- |
| Suspend the garbage queue, and remove the kept locations from it afterwards | Needs the admin role, and a crash between the steps leaves live locations queued |
| Detect renames, and repeat them | Fails for exchanges, cycles and files that keep only some locations |
| **Index the input first, and name `kept_locations` in each write** | Chosen. The shard omits them from the queue in the same log entry |

The index costs 16 bytes for each location, and a second pass, so a pipe is copied to a temporary file. After a failure two files may have one location, until a run succeeds.

- Nothing is removed after a malformed or failed line, or for an input without a path below the root. An input that is cut at the end of a line cannot be detected.
- Removals are single deletes and skip the trash, because a later purge would free the kept locations.
- An entry of the wrong type is renamed aside and not deleted, because removals must wait until every line has succeeded.
- The CSV mode `644` is refused: exports of databases have decimal modes, and `find` prints octal ones.

## Measurement

The manual's procedure on a Debian `/usr` of 186,368 entries, with 6,486 links, on 3 local nodes: the import took 1.4 s, and a mirror of the same input 0.6 s, which updated no file.
The export equalled `lstat` in each mode, owner, time, file size and link target. Its 61 files with hard links share locations without being marked as shared, which needs clones.
