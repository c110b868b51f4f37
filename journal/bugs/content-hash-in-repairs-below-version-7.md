# A recovery below feature version 7 logged a field that 0.3.0 refuses

A regression of the renumbering after a dispute, in no release. **Found by** a model as reviewer of the stored formats.

**How it showed.** Under an upgrade hold, `recover-shard` removed one duplicate of a renamed file. After a rollback, both nodes of 0.3.0 exited at their start:
"the log of shard 2 has an entry of a later release: ridgeway.pb.EntryAddress has the unknown field 6". By the code, a replica of 0.3.0 in a rolling upgrade stops at the same entry.

**Cause.** An inventory set `content_hash` in each address at every feature version. The repairs that remove, delegate or salvage an entry repeat its address in the log.

**Fix.** An inventory sets the hash only from feature version 7 on. That also covers the command of 0.3.0, which copies unknown fields. A missing hash matches no other one, so such an entry is renumbered and kept.

**Test.** `test_previous_release_replays_the_removal_of_a_duplicate`, with the programs of 0.3.0.
