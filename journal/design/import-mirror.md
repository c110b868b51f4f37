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

- Nothing is removed after a malformed or failed line, or for an input without a path below the root.
- Removals are single deletes and skip the trash, because a later purge would free the kept locations.
- An entry of the wrong type is renamed aside and not deleted, because removals must wait until every line has succeeded.
- The CSV mode `644` is refused: exports of databases have decimal modes, and `find` prints octal ones.

## Losses that a review found

| Loss | Decision | Rejected |
| --- | --- | --- |
| A mirror created files whose locations were queued, trashed, or renamed out of its root, and the queue freed them. `kept_locations` protects only what the same run releases | It runs under `RestoreGuard`, which cancels the input's locations and keeps delivery suspended while one has two owners. It now needs the admin role and every shard | A refusal while a queue may deliver: it needs the same role, and a disabled queue leaks what the mirror removes |
| An administrator's line `/sealed/file,[]` emptied a sealed file, because the client retries any update of locations alone as a relocation | The leader requires `if_version` and at least one location. Only a line with a `version` relocates | A check in `import` alone, which leaves the libraries open |
| A killed export through `jq -c .` was a valid input, and removed 40,502 of 60,007 entries | The first walk counts removals, and refuses more than both 100 and 10% without `--max-removals`. Renamed files do not count, so a renamed directory passes | The trash, whose purge would free kept locations |
| The `export` of 0.2.0 omits attributes and exits with 0 | Documented as an upgrade step | Refusing its listings, which would stop old jobs that only need names |

Still open, with expected failures: a truncation within the limit; a location that was delivered before the mirror, since an input has no age; and queued locations in `import` and `--update`,
which have the same fault but must keep working without the admin role. The guard's messages still say "restore".

## Measurement

The manual's procedure on a Debian `/usr` of 186,368 entries, with 6,486 links, on 3 local nodes: the import took 1.4 s, and a mirror of the same input 0.6 s, which updated no file.
The export equalled `lstat` in each mode, owner, time, file size and link target. Its 61 files with hard links share locations without being marked as shared, which needs clones.
