# A recovered controller crashed nodes and reused ids

**Found by** the membership tester, a model.

**Symptoms.** After `recover-shard 0`, the chosen node aborted in `map::at` at every start. Where it did not, new nodes got the ids of lost ones, a
new shard issued a lost shard's entry ids, and a lost node that returned was accepted under its old id.

**Causes.** The recovered map has only the routes of the survivor's log, but `RouteIndexer` assumed that a later map has the routes of every shard
of an earlier one. And the recovery skipped only map versions.

**Fix.** The indexer accepts a shard without routes. The recovery's command records `SkippedIds` in the map: 10,000 node ids that count as revoked,
and the first shard number that the map lacks. Such a shard is bootstrapped in the controller's incarnation, with a first log entry that skips ids
as a recovery does. A replica of the lost shard with that number is then discarded when it hears from the new one. A logged recovery without the
new field replays as before.

Skipping shard numbers was rejected, since many tables are indexed by them. Raising the id base of all shards was rejected, since it needs every
shard to serve before the controller may create one.

**Not solved.** If nobody who saw one recovery survives, the next one takes the same incarnation and skips the same ids.

**Tests.** `RecoveryMembershipTest.ControllerWithoutASurvivorGetsTheRoutesAgain` and `IdsThatNoSurvivorKnowsAreNotIssuedAgain`.

**Cost.** Node ids have five digits after a recovery of the controller.
