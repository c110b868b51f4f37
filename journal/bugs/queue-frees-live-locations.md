# The garbage queue delivered locations of live files

Found by a model as tester, and by a model's review. Each of these had the data of a live file freed:

- `export`, `rm -r` and `import`, and then the purge of the trash;
- an import of a file that had been renamed, or of a copy of a clone's source, and a delete of either owner;
- an update that was reverted within the delay;
- a credential that could only read a dataset, created files with its locations below its own prefix, and removed them.

**Cause.** A shard made a location deliverable by time alone. So every program that added an owner had to find and cancel the queue's entry, and a mistake, a missing right,
a kill or an old client freed data. Three earlier rounds had patched the import case by case.

**Fix.** From feature version 7 on, a shard delivers only what a scan of a cut, after the delay, found no holder for. See [the design](../design/verified-delivery.md).

**Tests.** `tests/cluster/garbage/test_verified_delivery.py`, `tests/simulation/scenarios/garbage_verification_test.cc` and `tests/unit/shard/garbage_verification_test.cc`. Three expected
failures of `tests/cluster/imports/test_import_without_admin_role.py` are ordinary tests now. Both simulators give objects to several files, and check each delivery against them.

**Cost.** A delivery comes later, and an unavailable or suspended shard stops the new deliveries of all shards.
