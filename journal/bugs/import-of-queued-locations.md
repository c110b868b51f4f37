# An import could create a file whose data the garbage queue then freed

## The problem

An outdated input describes a file that has since been deleted. `import` and `import --update` created it again, and its location was still in the queue, so a collector freed the data of a
live file. `--mirror` cancelled such locations, but accepted one that a collector had already received. And `--mirror` took an input that ended early at the end of a line for complete, and
removed up to 10% of the tree. Each had an expected-failure test.

## Queued and delivered locations

| Option | Verdict |
| --- | --- |
| The shard refuses a create of a queued location | No. The queue that has it is on any shard, and has no index |
| Read the queues first, and suspend only on a match | No. A file that is deleted between that read and its line is lost all the same, at once with a delay of 0 |
| The whole guard of a restore | No. Its search for second owners reads the whole namespace, also for an input of ten lines |
| **The guard of a restore, without that search** | Yes. The cost grows with the input and the backlog. The search remains for `--mirror`, and for an input with shared files |

The guard starts only if the queue was ever configured, so a first load pays one status request. The name of the suspension is a hash of the input's locations: a repetition takes the
suspension of a killed import over, and imports of different inputs run side by side. The file name would not do, because every pipe is `-`.

A shard already kept its last 32,768 acknowledged locations for recoveries. A new request returns them, and the import refuses an input that has one of those or a deliverable one.
Older deliveries are unknown. A credential without the admin role cannot read or suspend the queue, and refusing its imports would break programs of 0.2.0, so it stays bound by the rules of ownership, as `create` is.

Costs, with the queue on: an import needs every shard, reads its input twice, copies a pipe to a file, and leaves a suspension if it is killed.

## Evidence that an input is complete

| Option | Verdict |
| --- | --- |
| `--mirror` requires an end record or a count | No. `import FILE --mirror PATH` of any listing is the documented interface, and a count that the user derives from the same file proves nothing |
| `export` prints an end record | No. Programs of 0.2.0 take each line for an entry. A truncated export would also look like any other listing, so the first line would need a mark too |
| A count in each line, or in the first | No. Two exports of nearly equal trees, or of equal trees in another order, would differ as JSON |
| **Each line of an export but the last has a tab before its closing brace** | Yes. Every prefix of an export then declares itself incomplete, and no JSON parser sees a difference |

The order of an export depends on the shards' timing, so sorted lines of two exports would differ in which one lacks the tab. The writer therefore holds back the bytewise greatest line, and prints it last.
That line is never a directory with children. The tab stands before the brace, not after it, or a cut between the brace and the tab would look complete.

Other programs can pass `--expected-count`. Without it, and after a program such as `jq` has rewritten an export, only the limit on removals protects the tree.
