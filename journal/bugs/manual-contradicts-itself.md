# The manual contradicted itself and the code

**Found by** a model that listed the manual's promises, and by a reading of every page against the programs.

**Cause.** A fact stood on several pages, and a fix updated one of them. Exceptions for earlier feature versions were spread over a dozen pages.

| Statement | What the code does | Fix |
| --- | --- | --- |
| P4, P5 and F1 to F3 are promised, and measured as missed | It misses them under some loads | The page of guarantees says so, and links the misses |
| Use `trash purge` on a full disk, where only three other operations are logged | A purge is a `remove_tree` | Both pages name the level |
| A scan whose root was renamed fails, or does not | It fails unless it has read every entry | One page has the rule |
| Ids are never reused | They can be after an outdated disk, or two separate recoveries | The reference names both |
| A node has one core, or two | One for each thread | The same words on each page |
| A replica has at most 12M entries, and shards are added at 32M | 12M is advice, for the time of a rebuild | Sizing says so |
| A loss after damage cannot be prevented, and is a bug | The first holds for a crash, the second for a stop | [Divided](../design/scope-of-the-fault-model.md) |
| A replacing file inherits the shared mark, or nothing | A create always does, and a rename if it keeps a location | The headers |
| Clients of each release work with all nodes | Not with data that 0.2.0 does not know, and scans need the admin role at version 5 | One table in the upgrade guide has the differences of earlier versions |
| A seal makes a tree immutable | Two kinds of update pass it | The headers and the manual say read-only, and name them |
| `Delete` returns an entry "so that its data can be freed" | That frees live data beside the queue, or of a shared file | The header and the docstring |
| Both processes of a duplicated node can exit; a recovery can repeat a directory's version; the benchmark halves a node's reported CPU time | All had been fixed | Deleted |

## The bandwidth in the page on sizing

Its 400 and 280 bytes for an operation come from [one run](../design/loss-of-a-domain-under-load.md#bandwidth) at 12,300 operations/s for each node. As a check, four nodes ran in network namespaces of their own, on two cores,
under `peak` with 2,000 clients. These are the counters of their interfaces over 10 s, without Ethernet headers, in one run:

| Operations/s for each node | Mbit/s of a node, in and out | Bytes for an operation |
| --- | --- | --- |
| 0 | 0.22; 0.22 | |
| 1,000 | 4.9; 3.9 | 607; 486 |
| 4,000 | 14.8; 10.7 | 463; 335 |

The cost of an operation falls with the rate, as more of them share a round and a log entry. So the manual's figure fits the rates for which it sizes a link.

## The memory of an entry

No journal entry had the run behind the 176 bytes of an entry with a long name and 14 locations. One node imported 1M and then 2M further entries, in directories of 1,000. Its resident size rose from 205.6 to 546.4 MB, which is 170 bytes for each,
and from 89.0 to 202.1 MB with the short entries, which is 57. The page now gives both the rule and these figures.

**Tests.** `test_documentation_references.py` and `test_documentation_examples.py` check the links, commands and examples. No test checks the prose.
