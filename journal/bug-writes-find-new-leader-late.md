# Writes found a new leader late

**Found by** a developer, a model: `WritesOfManyClientsFindTheNewLeader` took 412 ms, with a limit of 400, after a merge had changed its trajectory. It failed for 6 seeds in 48.

**Cause.** A follower that knew no leader during the election became suspected. With all replicas suspected, new writes went to the paused leader again. The retry budget was empty, so
only a forced retry, up to 190 ms later, found the new leader.

**Fix.** Such a reply to a write no longer makes a follower suspected.

**Not fixed.** 5 seeds in 96 still take 401 to 444 ms. In each, the client's last attempt went to the old leader just as the election ended, and the next followed 150 ms or more later, probably for lack of
tokens. No test shows that every time.
