# Import judges a column by its name

## Problem

Import guessed from each value whether an unknown field might be an attribute. Any integer could be a server, so a `crc32`, a uid or
pandas' index stopped it, at a random row and after earlier rows were created. With `--keep-going` it dropped those valid rows.

## Options

| Option | Problem |
| --- | --- |
| Ignore every unknown field with a warning, as 0.1.0 did | `bytes` or `location` creates files without a size or locations, and import never changes an existing file |
| Refuse names that contain `size`, `server`, `object` and so on | `block_size`, `server_side_encryption` and `replication` are ordinary columns of inventories |
| Any name at edit distance 1 | `ctime_ns`, `mime` and `site` |
| Whole-name synonyms, and misspellings that keep the first letter, only if the attribute is missing | Chosen. CSV is judged at the header, before any row |

## Complete rows

A last row without a newline is accepted if no continuation gives another valid record. A closing quote proves that for every column but
the path: `"/a"` is a prefix of `"/a""b"`. A terminated row that omits an attribute is still refused, although Excel can write one.

Of 145 generated variants of three samples, none was misread. One ordinary form is refused: a last row that ends in its path with no newline.
