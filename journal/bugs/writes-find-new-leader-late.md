# Writes found a new leader late

**Found by** a developer, a model: `WritesOfManyClientsFindTheNewLeader` took 412 ms, with a limit of 400, after a merge had changed its trajectory. It failed for 6 seeds in 48.

**Cause.** A follower that knew no leader during the election became suspected. With all replicas suspected, new writes went to the paused leader again. The retry budget was empty, so
only a forced retry, up to 190 ms later, found the new leader.

**Fix.** Such a reply to a write no longer makes a follower suspected.

5 seeds in 96 then still took 401 to 444 ms, and `WriteWaitsForOneFailoverAtMost` missed its limit on 5 of 40 seeds if the leader received nothing. Traces showed two more causes.

- An election ends after up to 300 ms. By then a write's attempts are 75 to 100 ms apart, and one of them may go to the old leader. Shorter intervals would add load in every outage. Instead a
  replica remembers the last 512 retries that it has redirected, and repeats its reply when it learns of a new leader. The client then resends at once, without tokens.
- A candidate with a short log, such as a removed voter, makes the others campaign at once. That also revived a voter that had just withdrawn in favour of another, and the vote was split. A voter now leaves
  a candidate that it supports 20 ms.

Both tests then passed on 100 of 100 seeds. Those runs also showed a lookup of 211 ms on 7 seeds: a removed replica dropped its waiting reads without a reply. It now rejects them.

**Tests.** `LeaderNotificationTest` and `ConsensusTest.StaleCandidateDoesNotMakeASupporterCampaign`. **Cost.** At most one more reply for each redirected retry, when the leader changes.
