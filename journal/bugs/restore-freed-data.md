# `restore` accepted backups whose data had been freed

**Found by** the backup tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A backup that started during a short outage was accepted at any age, and left the new cluster's queue off | One poll read the settings, and no answer counted as "disabled" | `backup` repeats the poll and the cut until every shard of the cut has answered |
| A client's clock, an hour ahead, made the age negative | Both commands used their host's clock | The shards report the cluster's time. A time in the future, or none, is refused |
| A restored cluster accepted an older backup of its predecessor | Only the settings in that backup counted | The target's delay counts too, and so does the one that it inherited |
| After `recover-shard`, the restored locations stayed queued, and all 100 were delivered | The survivor's sequences were below the backup's position, where the search began | The search covers the whole queue. A backup records each shard's incarnation |

The common cause was that missing information counted as evidence. There are now two kinds of evidence. A shard's record of its deliveries
counts within one cluster and incarnation. Otherwise the backup must be younger than every delay since. The settings have a version, which a
restored cluster continues, so two known versions that are consecutive show that there was no other delay.

**Rejected.** Checking only both present delays, as the tester proposed: raising the delay in the new cluster would hide the old one's
deliveries again. Using position 0 after a recovery: every cluster with a collector would then need `--accept-freed-data` for the restore
that a recovery calls for.

**Not possible.** A new cluster cannot know that the lost one lowered its delay after its last backup.

**Tests.** `freed_data_check_test.cc` and `test_restore_safety.py`.

**Cost.** A restore reads the whole backlog twice. A backup of 0.1.0 needs `--accept-freed-data` once the queue is on, and so does any
backup for a new cluster whose queue was enabled without a delay.
