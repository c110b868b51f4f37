# Divided, resumable and sorted listings

## Problem

Each of 1,000 ranks listed all 2M names of a directory to find its share, fsspec's `ls` took 24 s, and a `glob` with a prefix 4.3 s.

## Parts and cursors

The tree orders a directory's children by a keyed hash of the name. A part is therefore a range of hashes, and a cursor is a position in that order. Neither needs
state on a node, or changes with a split. An index by name would give sorted pages and cheap prefixes, but would cost every entry memory and every write time. So a shard
filters a prefix by reading all names, and the client sorts. Below feature version 6 the client filters too.

The key of the hash differs between clusters, so a cursor has a fingerprint of its cluster, and also its part and a checksum of its prefix. Without them, misuse would silently skip names.

## Measurements

One directory of 2M files with 3 locations each. Three nodes and the Python client shared 3 cores of a busy host.

| Operation | Seconds | Runs |
| --- | --- | --- |
| 1,000 parts, each with a new client, 32 at a time in one process | 1.7 to 2.1 | 3 |
| `glob` with a prefix | 0.10 to 0.16 | A few |
| fsspec `ls` | 4.2 to 4.7 | 3 |

The parts had 1,879 to 2,141 names. The steps of `ls`, each one run under a higher load of the host:

| Version | Seconds |
| --- | --- |
| Dictionaries built in Python | 15.5 |
| The same without the garbage collector | 6.2 |
| Native code, in sorted order | 10.6 |
| **Native code, in the order of arrival, each stored at its rank** | 5.8 |

The wrong guess was that Python's bytecode dominated. The collector's passes over 2M new containers did, and then the cache misses of visiting entries in sorted order.
The collector is paused only inside one native call, so no other thread sees it disabled. Comparing names as 8-byte words took `list(sort=True)` from 5.3 to 3.9 s.
