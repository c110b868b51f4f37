# Optional attributes as one block

## Problem

Entries needed a mode, an owner, a link target, user attributes and a layout. An entry without them must take no more bytes and no more CPU, and
clients and nodes of 0.2.0 must go on working beside new ones. Clones will need one more flag, and should not need another format.

## Representation

| Option | Result |
| --- | --- |
| A field of `Entry` for each attribute | Each copy of a plain entry pays for all of them, and so does each later attribute |
| A second tree, keyed by the entry's id | Plain entries are unchanged, but migrations, renames, the trash and recovery each need a second path, and a lookup a second search |
| **One opaque block in the entry** | Chosen. Code that moves an entry carries the block without parsing it |

The block starts with a varint of flags. It has a directory's seal id, and the bit `is_shared`, which requests may not set until clones exist. A record of the tree announces
the block with a version width of 0, which no plain record has. The limit of 1 KiB is on the user attributes and not on the block, because a link target of Linux has up to 4,095 bytes.

Only the chosen option was built. `shard_state_benchmark` under Callgrind, with `RIDGEWAY_BENCHMARK_ENTRIES=200000` and no attributes:

| Measure | `042d3843`, before | `bd076f1f`, after |
| --- | --- | --- |
| Bytes of pages for each entry | 50.16 | 50.16 |
| Instructions of a lookup in a batch of 16 (`LookUpPaths`) | 2,902 | 2,917 |
| Instructions of an applied create or delete in a batch of 16 | 8,708 | 8,770 |

So a plain entry takes no more bytes, and 0.5 to 0.7% more instructions in the state machine. The time of a whole request was not compared.

## The wire

| How a read asks for the block | Result |
| --- | --- |
| A request extension | More bytes and a slower decoder for every lookup, and a node of 0.2.0 refuses it |
| The client's version in the envelope | Wrong behind a relay that has not yet learned of the new version |
| **Bit 8 of the read's flags** | Chosen. It takes no byte, and a node of 0.2.0 ignores it |

The result of a write has the block as trailing bytes, which a client of 0.2.0 ignores. Such a client would read a link as an empty file and stripes as copies, so its lookup of either fails.

A client asks for the cluster's feature version with one route query, when it first needs a new feature. A shard that is still at version 5 in a cluster of version 6 answers
`overloaded`, so the client retries until it has risen.

Two rare writes are new in version 6 but look like old ones: an update of only a directory's time, and an administrator's change of locations in a sealed tree. The client sends
them plain, and repeats them with an extension after the refusal. That costs them a round trip, and other updates nothing.

## Directories

A lookup of a boundary directory goes to its first fragment, and a listing of its parent reads its entry. Both therefore store the attributes, and one transaction changes them.
`/` has no entry, and takes no attributes. A recovery sets all copies to the newest, so a directory's version can repeat afterwards.

## Links

Servers follow no link. A route is computed from the path, so a server that followed one would have to forward the request, and check the grant again. `resolve_path` takes one lookup
if the path has no link. fsspec follows links in reads, but not in writes, where it would add a lookup to each.
