# A late copy of a control request undid a later one

**Found by** the history, clients and runtime testers, all models. The membership and runtime testers found the hanging key rotation.

**Symptoms.** A node was paused or cut off while two commands succeeded through other nodes. When it returned, the first took effect again: a
quota was gone or back at its old limit, the balancer was on, a node was drained after `--cancel`, a directory returned to its old shard.
`rotate-ticket-keys` was sent only once for fear of that, and so timed out if its seed was paused.

**Cause.** The client resent control requests because they were idempotent. That does not order a copy against a later request.

**Fix.** `src/protocol/change.proto`. The client first gets a stamp from the group that orders the change, and sends it with each copy. The group
keeps its last 2,048 changes with their results. A copy gets the recorded result, or is refused if its subject has changed since the stamp. Only a client
that still waits can fetch a new one. Refusals and changes without an effect are recorded too: a refused `remove` must not succeed later. An issue time,
as for writes, would have made the order depend on the clock of a cut-off node.

| Request | Why a late copy does nothing |
| --- | --- |
| Namespace writes, trash restore and purge | The shard's retry table |
| Set or clear a quota | A stamp of the directory's shard, so it needs no controller. It is bound to that shard and to the partition's version |
| Balancer, drain, cancel, remove, key rotation, revocations, the restore's security state and its end | A stamp of the controller. The record commits with the change |
| Migrate, split, merge; suspend and resume garbage; repair of an online shard | The controller numbers the command. Each step has that number, and a shard that has had a step of a later command refuses it. The controller also records the end, except for garbage, where a repetition changes nothing |
| The balancer's migrations, splits and merges | They have a number too, below that of each later command |
| Garbage settings | Their version |
| Acknowledge or cancel garbage; purge by a node | They name sequences or trash numbers, which are not reused |
| Raise the id base | It only rises |
| Repair of an offline shard; reform a group | The repair count; the incarnation |
| Begin a cut | A copy pins one that nobody reads for 10 s, and never displaces one in use |
| Events | Each now has an id, which for a command is its stamp's. A resent batch used to appear twice |
| Prepare, chunk, resolve | Transaction numbers are not reused, and chunks are numbered. A late prepare is aborted when it asks for its transaction's status |
| Route hints, forwardings, quota polls | Versions |
| Join; reports | The token; the sequence |
| Leader transfer | It can move a leadership, which the controller then corrects |

The rows without a stamp were checked by reading the code.

**A gap in the first version.** A tester of the fixes, a model, interrupted `admin migrate --to 2` during its copy. `--to 1` then found nothing to do, and
the copy completed afterwards: a shard refused new steps, but not a migration that had begun. A command now waits until no fragment is migrating.

**Tests.** `LateCopyTest` records what the production client sends, and delivers it again after a later command.

**Cost.** One more round trip for each such request, and two commits of the controller for a migration. `admin migrate`, `split` and `merge`, and a
`restore` with the garbage queue on, now need the controller. Of two different commands that run at once on one directory, the earlier can end with
`outcome_unknown`.

**A quota reached a new directory.** A lead of the same tester, reproduced in the simulator: a `quota set` timed out, its directory was removed and created again, and
a late copy limited the new one. The stamp named only the partition. It now has the directory's id (`QuotaTest.LateChangeDoesNotApplyToANewDirectoryAtItsPath`).
