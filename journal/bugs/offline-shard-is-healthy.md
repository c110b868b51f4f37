# An offline shard raised no alert

**Found by.** A model as tester.

**Symptom.** After an interrupted `recover-shard`, every call to the shard timed out. Its nodes answered `/health` with 200, and the alert about the missing leader had resolved. Only `status` warned.

**Cause.** The health check asked only whether each shard has a leader. An offline shard has one.

**Fix.** A node with a replica of an offline shard is unhealthy, so the existing alert `RidgewayNodeUnhealthy` fires.

**Tests.** `test_health_page_reports_a_shard_that_stays_offline`.
