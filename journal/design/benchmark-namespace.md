# The benchmark's namespace and its checks

## Problem

A generator must name any of 200M entries and know its attributes, on every machine, without storing the entries or asking
anybody. It must also judge listings while other processes, machines and earlier runs write into the same directories.

## Representation

| Option | Verdict |
| --- | --- |
| A tree of fixed fan-out, all arithmetic | No memory, but it cannot have heavy-tailed directory sizes. Not built |
| A table of directories with parent links | About 30 MB at 200M, but a dependent cache miss for each path component. Not built |
| A table of directories with whole paths; files computed | Chosen. Built before `fork`, so the processes share it |

Measured on a loaded machine, for an index, its path and its attribute key:

| Entries | Directories | Table | Build | Largest directory | Mean name | In order | Shuffled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1M | 10,693 | 1.3 MB | 0.01 s | 150,000 | 24.2 B | 72 ns | 130 ns |
| 10M | 78,666 | 10 MB | 0.04 s | 1.3M | 23.2 B | 47 ns | 156 ns |
| 200M | 648,807 | 87 MB | 0.34 s | 4M | 24.2 B | 43 ns | 268 ns |

The goal was tens of nanoseconds. Shuffled access misses it, presumably through cache misses in the table, but it is about 1% of
a request's cost. The median directory has 2 files, and the mean path is 112 to 127 bytes.

A few directories hold most files, so a random name style for each directory would let the seed decide the mean name length. Each
directory takes the least used style instead.

## Checks

- Attributes that derive from the path break at a rename. So a writer's attributes derive from a token in its name, which a rename
  keeps. Any client can then check any entry of a listing with no shared state.
- Names are never reused, so a write in doubt cannot collide with a later one.
- Two lookups cannot judge a rename in doubt: it may be applied between them, and show both names or neither. The final pass reads
  the destination, the source and the destination again.
- With 25,000 clients most have written nothing yet, so "a random client deletes one of its files" would turn most deletes and
  renames into creates. The process picks a random file instead, and its creator sends the request.
- Checkpoint writers on several machines report through marker files that hold a count and a digest of their names. That needs no
  channel between generators, and no list of 6M names.

## Choices where the workload's definition is silent

The checkpoint burst fills half of a cycle, at twice its mean rate; spreading it evenly would not be a burst. The Zipf reads leave
out the release datasets, which must be cold, but the uniform reads cover everything. After a blip all clients return at one
instant, the hardest reading of "in the same second".
