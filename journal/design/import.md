# Import

**Goal:** 1M entries/s from JSON Lines or CSV, in any order, resumable. All runs: 12 local nodes on a
32-core host that other builds kept at a load average of 14 to 52, one run each, so the figures are
rough. A line has a 50-byte path and three locations.

## Parsing

The first guess was that one thread suffices, since simdjson and libcsv are fast. Wrong: `import
--dry-run` of 5M lines took 6.7 s for JSON and 8.8 s for CSV. Most of the time is field conversion, and
a third of the CSV time is libcsv. Now one thread only finds record boundaries, and 1 MiB blocks are
parsed concurrently and consumed in order: 3.7 s and 4.5 s, with the dry run's output still formatted
on one thread. A CSV line can leave a field open only if it has an odd number of quotes, so only such
lines go through libcsv twice.

simdjson 3.0 refuses unpaired surrogates, which carry the bytes of non-UTF-8 names (`\udcXY`, as in
Python). Strings are therefore taken raw and unescaped here. A second key with base64 was the
alternative; it would make every consumer handle two forms of a path.

## One shard is the limit

| Input | No split | Split by the importer |
| --- | --- | --- |
| 2.5M files in 5,000 directories below one parent | 424,000/s | 1,090,000/s, 1 split |
| 2.5M files, sorted, below 10 parents of 250,000 each | 287,000/s | 284,000/s, 10 splits |
| 5M files below 20 such parents, 8 fragments each | 282,000/s at load 14-23 | 282,000/s at load 30-52 |

With the parent split by hand beforehand, 5M files took 5.2 s (960,000/s).

Sorted input writes to one subtree at a time, so the importer splits the directory under which a chunk
fans out before it creates the files. **The goal is met only when one split serves millions of
entries.** A split into 12 fragments is 11 sequential migrations: 150 to 230 ms for an empty directory,
and apparently several times that under the import's own load, which cancels the gain at 250,000
entries a split. The data still ends up spread evenly. The migrations now run concurrently; see
[bulk loading](bulk-load.md).

## Directory times

A directory's attributes are immutable, so an implied parent cannot get its `mtime_ns` from a later
line. When a line with a time needs a parent that has not been declared, the importer scans the file
once for directory lines. Input without times, or in export order from the root, never pays for it.

## Variants of the input

Of 98 generated variants of a CSV and a JSON Lines sample, none was misread. Two changes followed: a
number with an exponent is accepted if it spells every digit, and a JSON array gets its own message.
Thousands separators stay refused, because `1.000` is ambiguous.
