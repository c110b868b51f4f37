# Two checks for forgotten deliveries failed harmless imports

**Found by** a model as tester, in the fixes for [a running import](import-misses-deliveries-while-it-runs.md) and [an old leader](import-trusts-an-old-leader.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A writer's `import --update` of mostly unchanged lines failed beside 40,000 deliveries a second | Only the result of a write started a read of the queue | Each batch does |
| Beside nodes of 0.3.0, a new export was refused if the settings had ever changed | The forgotten releases counted as made just now | The queue's timestamps date them |

**Still open.** A leader of 0.2.0 reports no timestamps, and a queue with a delay of 0 has none. The refusal stays there, since nothing dates the release, and the error names that cause.

**Tests.** `test_import_reads_the_queue_while_its_lines_are_unchanged`, `test_timestamps_of_an_old_leader_date_its_forgotten_deliveries`.
