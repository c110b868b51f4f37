"""The promises that the scenarios under load check."""

from dataclasses import replace
from functools import partial
from typing import Callable

from ..history import Operation
from . import attributes, change_feed, datasets, imports, mounts, request_path, service, snapshots
from .catalog import CHECKS
from .mechanisms import select_kind
from .ordering import TREE_ROOT
from .scans import FLAT_ROOT
from .verdict import Verdict

Check = Callable[[list[Operation]], Verdict]

# These assume that a token names one entry, which is false for a clone and on the mount.
UNIQUE_TOKEN_CHECKS = (
    "P1 durability", "P2 linearizability", "P3 unique names", "P3 atomic rename",
    "P4 at most once", "refused writes have no effect", "max_staleness", "stable and unique ids",
    "if_version", "backup is a cut across shards", "backup is a cut of each tree")
GARBAGE_CHECKS = ("garbage has no live location", "garbage is delivered")
UNCHANGED_CHECKS = ("trash, restore and purge", "restore", "recovery and admin check")
# Only the cluster with five replicas gets "kill_two_nodes".
TOLERATED_FAULTS = (*service.SINGLE_NODE_FAULTS, "kill_loaded_leader", "kill_two_nodes",
                    "upgrade_node", "downgrade_node", "raise_feature_version")


def has_unique_token(path: str) -> bool:
    return datasets.DATASET_ROOT not in path and mounts.MOUNTED_ROOT not in path


def check_unique_tokens(check: Check, history: list[Operation]) -> Verdict:
    return check([
        replace(each, entries=[item for item in each.entries if has_unique_token(item[0])])
        if each.entries else each for each in history if has_unique_token(each.path)])


def check_known_objects(check: Check, history: list[Operation]) -> Verdict:
    """Omits the delivered objects that only the load generator or a mount has known."""
    known = {each.token for each in history if each.token}.union(
        *(each.details["objects"] for each in select_kind(history, "owned_locations")))
    return check([
        replace(each, details={"objects": known.intersection(each.details["objects"])})
        if each.kind in ("read_garbage", "acknowledge_garbage") else each for each in history])


def check_acknowledgements(history: list[Operation]) -> Verdict:
    """Each owner of a shared object releases it, so two sweeps may queue it."""
    return check_known_objects(CHECKS["garbage acknowledgements"], [
        each for each in history if each.workload != "dataset" and each.kind != "owned_locations"])


def check_exports(check: Check, root: str, history: list[Operation]) -> Verdict:
    return check(snapshots.convert_exports_to_backups(history, root))


def select_before_last_fault_ends(history: list[Operation], kind: str) -> list[Operation]:
    """Returns the successful operations of `kind` that were invoked before that time."""
    end_ns = max((each.returned_ns for each in history if each.kind == "fault"), default=0)
    return [each for each in select_kind(history, kind) if each.invoked_ns < end_ns]


def count_swept_locations(history: list[Operation]) -> int:
    return sum(each.details["queued_count"]
               for each in select_before_last_fault_ends(history, "sweep"))


def check_sweeps(history: list[Operation]) -> Verdict:
    """The garbage checks, which need a sweep among the faults that has queued locations."""
    return Verdict(count_swept_locations(history), "locations queued by sweeps",
                   [text for name in GARBAGE_CHECKS
                    for text in check_known_objects(CHECKS[name], history).violations])


FEATURE_CHECKS: dict[str, Check] = {
    "answers to the load": request_path.check_load,
    "listings by part": snapshots.check_listings_by_part,
    "export is a cut across shards": partial(
        check_exports, CHECKS["backup is a cut across shards"], FLAT_ROOT),
    "export is a cut of each tree": partial(
        check_exports, CHECKS["backup is a cut of each tree"], TREE_ROOT.rstrip("/")),
    "attributes": attributes.check_attributes,
    "links": partial(datasets.check_cycles, find_violations=datasets.find_link_violations),
    "seals": datasets.check_seals,
    "clones": partial(datasets.check_cycles, find_violations=datasets.find_clone_violations),
    "shared files and the sweep": check_sweeps,
    "feed has each write once": change_feed.check_delivery,
    "feed replay": change_feed.check_replay,
    "two mounts": mounts.check_mounts,
}
REQUEST_PATH_CHECKS: dict[str, Check] = {
    "relayed reads under load": request_path.check_relayed_reads,
    "forwarded writes": request_path.check_forwarded_writes,
}
UPGRADE_CHECKS: dict[str, Check] = {
    "upgrade hold": partial(service.check_expected_results, workload="upgrade"),
    "clients of the previous release": request_path.check_previous_clients,
}
COMMON_CHECKS: dict[str, Check] = {
    **{name: partial(check_unique_tokens, CHECKS[name]) for name in UNIQUE_TOKEN_CHECKS},
    **{name: partial(check_known_objects, CHECKS[name]) for name in GARBAGE_CHECKS},
    "service with one faulty node": partial(service.check_availability,
                                            fault_names=TOLERATED_FAULTS),
    "garbage acknowledgements": check_acknowledgements,
    **{name: CHECKS[name] for name in UNCHANGED_CHECKS}, **FEATURE_CHECKS}
LOADED_CHECKS = COMMON_CHECKS | REQUEST_PATH_CHECKS
WRITER_CHECKS: dict[str, Check] = {
    **{name: CHECKS[name] for name in ("P1 durability", "P3 atomic rename")},
    **{name: COMMON_CHECKS[name] for name in (
        "garbage has no live location", "two mounts", "recovery and admin check")},
    "fsspec writers": partial(mounts.check_mounts, workload="fsspec_files", interface="fsspec"),
    "imports and mirrors": imports.check_imported_files,
    "locations of mirrors": imports.check_imported_locations,
}
SCENARIO_CHECKS: dict[str, dict[str, Check]] = {
    "core": CHECKS, "features": CHECKS, "short": LOADED_CHECKS, "five-replicas": LOADED_CHECKS,
    "loaded": LOADED_CHECKS | {"unhealthy host": service.check_evacuations},
    "upgrade": LOADED_CHECKS | UPGRADE_CHECKS, "writers": WRITER_CHECKS}
