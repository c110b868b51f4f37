# With slow disks no split directory could be renamed

Found by the namespace tester, a model.

**Symptom.** With syncs of 220 ms, directory renames and backups timed out for ever.

**Cause.** A prepare needs a commit, but its timeout followed only the network's round trip.

**Fix.** The probe of a suspected shard measures a commit, and four times that is the timeout for 30 s.

**Test.** `TransactionProgressTest.SplitDirectoryIsRenamedWithSlowDisks`.

**Cost.** One refused attempt in 30 s. A migration's hold stays at 250 ms, so such disks still prevent migrations.
