# `restore` refused valid backups because the settings had a later version

**Found by** a model as tester, in the fixes for [a removal with the queue off](removal-with-the-queue-off.md) and [a restored cluster](restored-cluster-forgets-deliveries.md).

**Symptom.** In a busy cluster, two `garbage enable` or one `garbage disable` after a backup made `restore` refuse it. A new cluster refused to repeat the merge of its second backup after the delay, with the queue off. In the other direction, a backup of 0.3.0 passed although a forgotten delivery had freed its file.

**Cause.** Both refusals took a higher version for evidence that the queue had been off, or on. Each `enable` raises it, and so does a restore. The backup of 0.3.0 has no backlog counts, which were read as 0.

**Fix.** The settings record the last version that disabled the queue without a search, and only that makes a forgotten delivery matter. An earlier release's command copies the field unchanged, so a second field names the version for which it holds.
A cluster without a recovery that has inherited the backup's own settings version relies on its record of deliveries. Without counts, the backlog may have had every sequence.

A first version sent the fields to nodes of 0.3.0, which refuse a command with an unknown field, so `garbage enable` failed. The inherited release time had the same fault, and failed a restore into such nodes. All three are now omitted below feature version 7.

**Cost.** Below that version, each disable and any two changes still count as a disable without a search. A backup of 0.3.0 is refused after one if a shard has ever delivered over 32,768 locations.

**Still open.** A backup that was taken with the queue off, or during `garbage disable`, can have a file with a queued location. If its delivery is forgotten, `restore` misses that for a backup of 0.3.0 in the first case, and for any in the second. The bound without counts would refuse every backup of a cluster whose queue was disabled long ago.

**Tests.** `test_forgotten_delivery_matters_only_after_a_disable_without_a_search`, `test_merge_of_a_later_backup_can_be_repeated_after_the_delay`, `test_restore_of_an_old_backup_refuses_after_a_forgotten_delivery`, `test_restore_gives_old_nodes_the_settings_of_a_queue_with_releases`.
