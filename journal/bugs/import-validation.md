# Import input that loses data

**Problem:** release 0.1.0 imported `/data/b.tar,209`, the start of `/data/b.tar,2097152,18:992`, as a file
of 209 bytes with no locations. A column named `location` cost every file its locations, with one warning
and exit status 0. An import never changes an existing file, so the corrected input then failed.

## A truncated last row

A short row is easy to detect. A truncation inside the last field is not: `18:99` is a valid location, and
RFC 4180 allows a last row with no newline.

| Option | Result |
| --- | --- |
| Import the row with a warning | Locations are usually the last and longest column, so many truncations would still exit with 0 |
| Refuse every unterminated row | **Chosen.** It also stops at the last row of a file that was typed without a final newline, with a message that names both remedies |
| Refuse a last field that is shorter than in earlier rows | Misses truncations in columns of varying length, and refuses complete files depending on their values |
| Refuse it in an input of 4,096 bytes or more, and warn below that | Built first, because a killed writer and a full disk leave whole blocks. But a partial paste or a broken connection ends at any byte, and such an import still made a wrong file and exited with 0 |

The options were compared by reasoning, not measured. A refusal costs little, since the other rows are imported
and a second run resumes. A truncation at the end of a line is undetectable.

## Unknown fields

| Option | Result |
| --- | --- |
| Refuse every unknown field | Simple, but fails inventories with an `owner` column, which the manual allowed |
| Accept aliases such as `location` | A guess: `location` may be a city, and `mtime` has an unknown unit |
| Refuse names within an edit distance | Misses `bytes` and `chunks`, and refuses `site` |
| Refuse a field whose name or value suits an attribute that the record lacks | **Chosen** |

The value identifies a misspelling better than the name does: whatever a column of `17:991` is called, it
may be the locations. A line that declares every attribute can have any extra field, except one named like a
further location (`server2`). The cost is that `path,size,uid` needs `--ignore-field uid`.

## Faults of the same kind

Reading the parsers found more: a repeated column or key, a value under a header's trailing delimiter, a
null in a location array, and object ids that had passed through a double. With `--keep-going`, the rows after
a second header in another order were read with the first header's columns.

A directory's size is still dropped, now with a warning, because listings of file systems give 4096.

Of 141 generated variants of three samples, none was misread. `3E+00` was refused needlessly and is now
accepted. `1.700000000000000000E+18` is refused on purpose.
