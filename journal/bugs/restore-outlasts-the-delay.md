# A restore into a new cluster outlasted the garbage delay

**Found by** a model as tester.

**Symptom.** The backup was younger than its delay at the start of the restore, and older at the end. The former cluster's collector still ran, as the manual allowed, and freed 1,000 restored files. The status was 0.

**Cause.** The age was checked only before the first create. The suspension holds only the new cluster's deliveries back.

**Fix.** A restore of another cluster's backup checks the age again after its last write, and fails before it records its completion. The manual now says to stop the former collectors first.

**Cost.** The command also fails if those collectors were stopped, which it cannot see. A repetition with `--merge --accept-freed-data` then completes it. A collector that runs after the restore frees data as before.

**Test.** `test_restore_fails_if_the_backup_passes_its_delay_meanwhile`.
