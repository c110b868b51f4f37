# `restore --merge` replaced the garbage delay of a serving cluster

**Found by** a model as tester.

**Symptom.** A cluster had inherited a delay of a day from its restore. The merge of another cluster's backup set it to 5 s without a message, and the backlog was delivered at once.

**Cause.** Inherited settings counted as no settings, and their version was compared with that of an unrelated cluster.

**Fix.** Only a cluster without any settings takes those of another cluster's backup.

**Cost.** The merge of a later backup of the former cluster does not bring its later settings either.

**Test.** `test_merge_of_another_backup_keeps_the_inherited_delay`.
