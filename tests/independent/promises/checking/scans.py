"""Checks scans and backups of the flat directories, where a path is used at most once."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Iterator

from ..history import SERVER_COUNT, Operation
from .model import is_at_or_below
from .verdict import Verdict

FLAT_ROOT = "/flat"
TRASH_PREFIX = "/../"


@dataclass(slots=True)
class Lifetime:
    """Bounds on the times at which a path appeared and disappeared; infinite if it never did."""

    creation_token: int = 0
    earliest_start_ns: float = math.inf
    latest_start_ns: float = math.inf
    earliest_end_ns: float = math.inf
    latest_end_ns: float = math.inf


def is_in_flat_directory(path: str) -> bool:
    return path.startswith(FLAT_ROOT) and path.count("/") == 3


def compute_lifetimes(history: list[Operation]) -> dict[str, Lifetime]:
    lifetimes: dict[str, Lifetime] = defaultdict(Lifetime)
    for write in history:
        if not write.may_have_applied or not write.path.startswith(FLAT_ROOT):
            continue
        latest_ns = write.returned_ns if write.result == "ok" else math.inf
        if write.kind == "create" or write.kind == "mkdir" and is_in_flat_directory(write.path):
            lifetimes[write.path] = Lifetime(write.token, write.invoked_ns, latest_ns)
        elif write.kind in ("rename", "delete"):
            source = lifetimes[write.path]
            source.earliest_end_ns, source.latest_end_ns = write.invoked_ns, latest_ns
            if write.destination:
                lifetimes[write.destination] = Lifetime(source.creation_token, write.invoked_ns,
                                                        latest_ns)
    return dict(lifetimes)


def list_flat_paths(scan: Operation) -> list[str]:
    return [path for path, entry in scan.entries
            if entry.type == "file" and path.startswith(FLAT_ROOT) or is_in_flat_directory(path)]


def find_scan_violations(scan: Operation, lifetimes: dict[str, Lifetime],
                         paths_below_root: list[str]) -> Iterator[str]:
    """An entry that kept its path appears once, and each entry existed during the scan."""
    counts = Counter(list_flat_paths(scan))
    server = scan.details.get("server")
    for path, count in counts.items():
        lifetime = lifetimes.get(path, Lifetime())
        if count > 1:
            yield f"{path} appears {count} times in {scan}"
        if (lifetime.earliest_start_ns > scan.returned_ns
                or lifetime.latest_end_ns < scan.invoked_ns):
            yield f"{path} did not exist during {scan}"
        if server not in (None, lifetime.creation_token % SERVER_COUNT):
            yield f"{path} has no data on the server of {scan}"
    if scan.result != "ok":
        if scan.result != "unavailable":
            yield f"unexpected error of {scan}"
        return
    for path in paths_below_root:
        lifetime = lifetimes[path]
        if (lifetime.latest_start_ns < scan.invoked_ns and path not in counts
                and lifetime.earliest_end_ns > scan.returned_ns
                and server in (None, lifetime.creation_token % SERVER_COUNT)):
            yield f"{path} is missing from {scan}"


def check_scans(history: list[Operation], kinds: tuple[str, ...]) -> Verdict:
    lifetimes = compute_lifetimes(history)
    scans = [each for each in history if each.kind in kinds]
    paths_by_root = {root: [path for path in lifetimes if is_at_or_below(path, root.rstrip("/"))]
                     for root in {scan.path for scan in scans}}
    return Verdict(sum(len(scan.entries) for scan in scans), f"entries in {len(scans)} scans",
                   [text for scan in scans
                    for text in find_scan_violations(scan, lifetimes, paths_by_root[scan.path])])


def find_cut_violations(backup: Operation, lifetimes: dict[str, Lifetime]) -> Iterator[str]:
    """Intersects the intervals in which the cut can lie, over the paths of all shards."""
    paths = set(list_flat_paths(backup))
    lower_bounds: list[tuple[float, str]] = [(backup.invoked_ns, "the invocation")]
    upper_bounds: list[tuple[float, str]] = [(backup.returned_ns, "the return")]
    for path in paths:
        lifetime = lifetimes.get(path, Lifetime())
        lower_bounds.append((lifetime.earliest_start_ns, f"the creation of {path}"))
        upper_bounds.append((lifetime.latest_end_ns, f"the removal of {path}"))
    for path, lifetime in lifetimes.items():
        if path not in paths and lifetime.earliest_end_ns > backup.returned_ns:
            upper_bounds.append((lifetime.latest_start_ns, f"the creation of {path}"))
        elif path not in paths and lifetime.latest_start_ns < backup.invoked_ns:
            lower_bounds.append((lifetime.earliest_end_ns, f"the removal of {path}"))
    if max(lower_bounds)[0] > min(upper_bounds)[0]:
        yield f"the cut of {backup} follows {max(lower_bounds)} and precedes {min(upper_bounds)}"


def check_backup_cuts(history: list[Operation]) -> Verdict:
    lifetimes = compute_lifetimes(history)
    backups = [each for each in history if each.kind == "backup" and each.result == "ok"]
    return Verdict(len(backups), "backups",
                   [text for backup in backups for text in find_cut_violations(backup, lifetimes)])


def check_unique_names(history: list[Operation]) -> Verdict:
    """In a backup and in the final walk, a path has one entry and an entry has one path.

    The cluster creates the ancestors of a tree's `trash_path`, so those have no creation token.
    """
    tokens = {each.token for each in history if each.kind == "mkdir"}
    scans = [each for each in history if each.kind in ("backup", "final_walk")]
    verdict = Verdict(sum(len(scan.entries) for scan in scans), "entries")
    for scan in scans:
        counts: Counter[object] = Counter(path for path, _ in scan.entries)
        counts.update(entry.creation_token for path, entry in scan.entries
                      if not path.startswith(TRASH_PREFIX) or entry.type == "file"
                      or entry.creation_token in tokens)
        verdict.violations += [f"path or creation token {value} appears {count} times in {scan}"
                               for value, count in counts.items() if count > 1]
    return verdict


def check_restore(history: list[Operation]) -> Verdict:
    """The restored cluster equals the final walk, apart from ids and versions."""
    contents = {each.kind: {path: entry._replace(id=0, version=0) for path, entry in each.entries}
                for each in history if each.kind in ("final_walk", "restored_walk")}
    if len(contents) < 2:
        return Verdict(0, "entries")
    expected, actual = contents["final_walk"], contents["restored_walk"]
    return Verdict(len(expected), "entries", [
        f"{path}: expected {expected.get(path)}, restored {actual.get(path)}"
        for path in expected.keys() | actual.keys() if expected.get(path) != actual.get(path)])


def check_root_changes(history: list[Operation]) -> Verdict:
    """A scan whose root changed is complete, or fails. Only an incomplete one is evidence."""
    scans = [each for each in history if each.kind == "scan_with_root_change"]
    incomplete_scans = [each for each in scans if each.details["missing_count"]]
    return Verdict(len(incomplete_scans), f"incomplete scans of {len(scans)}", [
        f"unexpected result of {each}" for each in incomplete_scans
        if each.result not in ("not_found", "not_a_directory")])


def check_long_paths(history: list[Operation]) -> Verdict:
    paths = [each.path for each in history if each.kind == "long_path"]
    walks = [each for each in history if each.kind in ("final_walk", "restored_walk")]
    return Verdict(len(paths) * len(walks), "walks", [
        f"the path of {len(path)} bytes is missing from {walk}"
        for path in paths for walk in walks if path not in dict(walk.entries)])
