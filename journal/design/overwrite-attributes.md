# How an overwrite keeps a file's attributes

An fsspec overwrite must keep the mode, the owner and the user attributes of the file that it replaces, [but did not](../bugs/fsspec-overwrite-attributes.md). The layout describes the old objects, and must go.

| Option for a current client | Result |
| --- | --- |
| Look the file up at the commit, and then replace it | A `chmod` between the two is lost |
| `update` of the size and the locations | Atomic, but it keeps the layout, and the id by which readers tell an overwrite from a repair |
| An extension with which `create` inherits | No conflicts, but clusters of feature version 6 would need one of the others too |
| **`create` with `if_version`, repeated after a conflict** | Chosen. The entry from `open` is the first guess, so it takes no further request without a conflict |

Concurrent overwrites of one path now conflict. Each conflict means that another has succeeded; a writer backs off at random, and fails after 1,000. Below feature version 6 the conditional `create` is refused, and
the writer sends a plain one after one more lookup.

| Option for a client of 0.2.0 | Result |
| --- | --- |
| Apply inherits the attributes | A changed apply needs feature version 7, so a cluster at 6 would need the refusal as well |
| The leader refuses, from its applied state | Works at version 6. It misses a `chmod` that is logged but not yet applied |
| **That, and from version 7 a flag in the log with which apply refuses** | Chosen |

**Cost.** The fsspec of 0.2.0 cannot overwrite a file that the mount has created, since each has a mode. The error says to upgrade. Creates of old and new clients no longer share a log entry.
While a cluster is held at version 6, the race with an unapplied `chmod` remains.
