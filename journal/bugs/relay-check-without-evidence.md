# The independent check found no relayed answer

**Symptom.** One run of `.ci/run` failed with `INCONCLUSIVE` for "P2 relayed reads" and "grants on relays". No promise was violated, and nodes had relayed 208,014 reads. But none was answered
during the four intervals in which the recorded readers could reach no replica.

**Causes,** from that run's history and logs. Both are the test's.

1. It waited for the gauge `hot_shards`, which counts the plans of all shards. The wait ended 3 s before the flood made its shard hot, probably for a plan of the previous phase.
2. It relied on three busy loops to make the replicas too slow for the flood. The leader measured a capacity of 139,000 reads/s and a demand of 55,000 to 81,000, so its plans had only followers.
   Relays came 6 s later, when the round trip between nodes happened to exceed 1 ms.

| Option | Verdict |
| --- | --- |
| Record again if a check lacks evidence | No. It hides a scenario that seldom reaches its subject |
| Add busy loops until a relay answers | No. Starved replicas lose their leaderships, and the outcome still depends on the machine |
| **Fix the threshold with the setting `hot_read_rate`, and wait for the first relayed read** | Yes. The simulator already had that option |

The flood, the faults, the busy loops and the limits are unchanged. Three runs of that phase alone, on four cores of a busy host, had 1,436 to 1,530 such answers, and 295 to 505 for the grants.
The phase no longer tests whether the measured thresholds choose relays. The simulator's scenarios of hot reads do.
