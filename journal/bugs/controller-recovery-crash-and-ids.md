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

**A recovery that nobody remembers.** If no node that saw one recovery survived, the next one started from the same counters, and issued the same
node ids, entry ids, versions and garbage sequences. An old receipt could then acknowledge other locations. The cluster's incarnation, a count of
revoked nodes, did not rise either. No stored state tells the two recoveries apart, so the controller's recovery now logs its time, each counter skips
an amount that grows with it, and the incarnation contains it.

An unbounded time would exclude every repetition, but would put all entry ids above 2^57 after each recovery of a controller, and JSON readers
would round them. So the time is taken modulo 6 days. The ranges of two such recoveries can therefore still meet, with a chance of the number of
their ids divided by 2^35. A restore into a new cluster accepts a similar chance.

**Tests.** `RecoveryMembershipTest.ControllerWithoutASurvivorGetsTheRoutesAgain`, `IdsThatNoSurvivorKnowsAreNotIssuedAgain` and
`IdsOfARecoveryThatNoSurvivorKnowsAreNotIssuedAgain`.

**Cost.** Node ids have up to seven digits after a recovery of the controller. A shard's ids then pass 2^53 after about 6 recoveries instead of 32.

**Expected failure.** `RecoveryMembershipTest.KnownIssueRecoveriesOnePeriodApartIssueTheSameIds`.

**No fix excludes it.** Recover from an image of one disk, lose that cluster, and recover from the image again with a clock that shows the first recovery's time. Both
runs have the same inputs, so only random numbers can separate their ids, and those agree with a probability above zero. Only a counter outside the cluster would help.
Three ways to narrow the case were worked through on paper, and none was built:

| Start of the range | Excludes a repetition | Why it is worse |
| --- | --- | --- |
| The survivor's counter plus its downtime | If the second survivor is the staler one | If the first is, the ranges still meet by chance. A month of downtime passes 2^53 |
| The time without a period | With right clocks | Every recovery of a controller puts the ids above 2^57, where a reader with doubles confuses the shards' ids. Node ids would overflow in 9 years |
| A slot for each survivor's node id | Between different survivors | The slots divide the same 2^35 ids, so a second recovery from one image repeats ids several times as often |
