"""The promises, each with the function that checks it."""

from functools import partial
from typing import Callable

from ..history import Operation
from . import latency, mechanisms, ordering, scans, service, writes
from .verdict import Verdict

CHECKS: dict[str, Callable[[list[Operation]], Verdict]] = {
    "P1 durability": partial(scans.check_scans, kinds=("final_walk",)),
    "P1 no answer without a majority": partial(service.check_expected_results, workload="minority"),
    "P2 linearizability": ordering.check_linearizability,
    "P2 deposed leader": partial(service.check_expected_results, workload="deposed"),
    "P2 reads without the leader": mechanisms.check_follower_reads,
    "P2 relayed reads": mechanisms.check_relayed_reads,
    "P3 unique names": scans.check_unique_names,
    "P3 atomic rename": partial(ordering.check_workload, workload="rename"),
    "P4 write delay": latency.check_migration_delay,
    "P4 at most once": writes.check_at_most_once,
    "P4 retry across migrations": service.check_retried_writes,
    "P4 writes under overload": mechanisms.check_overloaded_writes,
    "P4 delay under overload": mechanisms.check_overloaded_delay,
    "P5 paused shard": partial(latency.check_isolation, fault="pause"),
    "P5 overloaded shard": partial(latency.check_isolation, fault="overload"),
    "refused writes have no effect": writes.check_refused_writes,
    "listings and walks": partial(scans.check_scans, kinds=("list", "walk")),
    "listings during renames": mechanisms.check_publishing,
    "hot split under faults": mechanisms.check_hot_splits,
    "scan with a changed root": scans.check_root_changes,
    "max_staleness": ordering.check_staleness,
    "batches": partial(ordering.check_workload, workload="batch"),
    "stable and unique ids": writes.check_ids,
    "if_version": writes.check_if_version,
    "backup is a cut across shards": scans.check_backup_cuts,
    "backup is a cut of each tree": ordering.check_backups_of_trees,
    "restore": scans.check_restore,
    "paths over 4,096 bytes": scans.check_long_paths,
    "fsspec without a majority": partial(service.check_expected_results, workload="fsspec"),
    "fork": partial(ordering.check_workload, workload="fork"),
    "grants": partial(service.check_expected_results, workload="grants"),
    "grants on relays": mechanisms.check_relayed_grants,
    "host cache": mechanisms.check_host_cache,
    "revocation": partial(service.check_expected_results, workload="revocation"),
    "ticket key rotation": partial(service.check_expected_results, workload="rotation"),
    "new client with a paused seed": partial(service.check_expected_results, workload="seed"),
    "service without the controller": partial(service.check_expected_results, workload="majority"),
    "service with one faulty node": service.check_availability,
    "recovery from damaged disks": partial(service.check_expected_results, workload="disk"),
    "recovery and admin check": partial(service.check_expected_results, workload="recovery"),
}
