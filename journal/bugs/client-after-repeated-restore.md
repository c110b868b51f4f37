# A client failed for ever after a second restore of a backup

**Found by.** A model as tester.

**Symptom.** A mount had followed the restore of cluster A into B. After B was discarded, and A's backup was restored into C, each call got `EIO`.

**Cause.** A client followed only a restore of its present cluster.

**Fix.** It also follows a restore of a cluster that it has left, or of the source of one that it has used. It never returns to such a cluster by this rule. Most seeds must still name the new cluster, and no node of the present one may answer.

**Tests.** `RunningClientFollowsARepeatedRestoreButNeverReturns`.
