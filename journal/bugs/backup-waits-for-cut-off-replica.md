# A backup waited for a replica that was cut off from its leader

**Found by** a developer, a model, while fixing broken-link-freezes-map.md. With one broken link, each backup took its whole `--timeout`.

**Cause.** The command waited until every replica on a running node had applied the cut.

**Fix.** One second after a majority of a shard's replicas has described the cut, the others count as failed. Waiting for one replica only was rejected,
since a backup must survive the failure of a replica. `admin check` still waits for all, because it compares them.

**Test.** `tests/cluster/backup/test_backup_with_broken_link.py`.

**Cost.** A replica that lags by more than a second cannot take over if the whole majority fails during the backup.
