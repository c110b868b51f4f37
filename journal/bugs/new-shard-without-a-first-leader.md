# A recovery refused a shard that could never elect a leader

**Found by** a combination seed, which ended with "the recovery did not complete".

**Cause.** Two nodes were lost, and a new node joined before the controller had noticed. Its shard got the voters 3, 5 and 9, of which 3 was lost. The disk of node 5 had been rolled back earlier. Such a node cannot tell a new group from one
that it has forgotten, so it votes only after all voters have answered. `admin recover-shard` refused, because two of three voters answered. Its advice was to stop node 5, which had the last replica of another shard.

| Option | Verdict |
| --- | --- |
| A node trusts itself for each shard that appears in the map after its first contact with the controller | It would need no operator. But a replaced controller leader can report an old map version, and a wrong guess would let the node vote twice |
| Count no voter that is in recovery | It would also accept a majority of file copies, which must wait for the originals |
| **Accept a shard that has never had a leader, if one of its voters does not answer** | Chosen. No map and no answering log knows of an election, so no write is known that the recovery could lose |

**Test.** `ShardThatCannotElectItsFirstLeaderIsRecovered`.
