# Clients sent reads to empty learners and dead nodes

Found by the tester on separate machines, a model.

**Symptom.** After the loss of a failure domain at 65% load, no request failed until the rebuild began. Then 645,098 did.

**Cause.** Clients got every address of a shard: dead voters, learners and target voters. When real replicas were late, those ranked
higher, since they had not failed yet. A learner's refusal looked like a fork, which sent route queries to the seeds. It also made
the client suspect that node for all of its shards, including those that it led.

**Fix.** Nodes list only the voters that are up. An empty replica replies with the shard's location. A refusal makes a node a suspect
only for that shard.

The others are a last resort: a node lists them while it does not reach the controller, knows no leader among the voters that are up,
or counts no majority. Without that, a move that ends while the controller is down would hide the shard. A mark on each address would
have been more exact, but clients of 0.3.0 would have ignored it, and they gain from the shorter list.

**Gain.** In the simulator, with 4,000 clients, 23,000 requests/s on five remaining nodes (about 95% of their capacity), and stalled
transfers, one run each:

| In 4 s of the rebuild | Before | After |
| --- | --- | --- |
| Frames to learners or the dead node | 7,483 | 1,012 |
| Frames for each call | 1.19 | 1.08 |
| p99 | 1,626 ms | 1,255 ms |

No call failed in either, and at 20,000/s neither had a storm. So the simulator shows the misdirected traffic, and not the failures of the real
machines. The three changes were not measured separately. Some frames remain: a client keeps an old list until a reply replaces it,
and an idle client may hedge through any node that it knows.

**Tests.** `rebuild_load_test.cc`, `RefusalForOneShardMovesNoCallOfAnother`.
