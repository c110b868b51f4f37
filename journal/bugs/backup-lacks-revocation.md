# A backup silently lacked an acknowledged revocation

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** With one host cut off from its peers, 6 of 37 backups lacked a serial. The revoked administrator could use the restored cluster.

**Cause.** A node that does not reach the controller answers from its own map, so that a backup works without the controller. It did not say so.

**Fix.** Such an answer is marked. The command then asks the node with the newest map, which usually reaches the controller. If that answer is marked
too, the backup stores the mark, and both `backup` and `restore` warn.

**Test.** `test_backup_without_the_controller_warns_about_revocations`.

**Cost.** A backup without the controller starts up to 6 s later.
