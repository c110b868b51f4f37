# A node that knew of a fork still delivered garbage

A limit in the fault model of release 0.3.0, which a model as reviewer showed to be too wide.

**Symptom.** A collector that reached a fork got the locations of files that only the fork had deleted, also while `status` reported the conflict.

**Fix.** A node returns empty batches while its map conflicts with a peer's, or one of its replicas with a peer's or with the map. Neither side can tell which is the fork, so both do. `status` lists these nodes.
The check is made when the batch is complete, since a read can wait. It stores nothing, so the delivery resumes when the conflict ends. An error in place of the empty batch would end collectors that follow the manual.

In clusters of more than 64 nodes, `status` gets the reports from the controller, whose copies omitted the conflicts of maps and the damaged files. They have both now.

**Still open.** A fork that has had no contact, or whose nodes run an earlier release, delivers as before. Nodes that joined or restarted [did too](fork-forgets-its-conflict.md).

**Test.** `ForkGarbageTest`, which also follows the documented procedure.
