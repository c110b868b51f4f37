# The controller moved shards onto their diverged replicas

**Found by** the tester of the tools, a model: each such move stalled for 20 s.

**Cause.** Placement ignored the report that a node keeps a diverged replica, which accepts no entries.

**Fix.** That node counts as a stalled destination of the group from the start.

**Test.** `PlacementInputTest`. **Cost.** None.
