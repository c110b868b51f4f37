"""Checks listings by part, and the commands `export` and `find`."""

from dataclasses import replace
from typing import Iterator

from ..history import Operation
from .scans import compute_lifetimes, find_scan_violations
from .verdict import Verdict


def convert_exports_to_backups(history: list[Operation], root: str) -> list[Operation]:
    """Returns a history whose only backups are the exports of `root`."""
    return [replace(each, kind="backup") if (each.kind, each.path) == ("export", root) else each
            for each in history if each.kind != "backup"]


def find_part_violations(listing: Operation, part_indexes: dict[str, int]) -> Iterator[str]:
    """The part of a name never changes. Adds the names of `listing` to `part_indexes`."""
    indexes = [index for index, size in enumerate(listing.details["part_sizes"])
               for _ in range(size)]
    for (path, _), index in zip(listing.entries, indexes):
        name = path.rpartition("/")[2]
        if part_indexes.setdefault(name, index) != index:
            yield f"{name} moved from part {part_indexes[name]} to part {index} in {listing}"
        if not name.startswith(listing.details["prefix"] or ""):
            yield f"{name} lacks the prefix of {listing}"


def check_listings_by_part(history: list[Operation]) -> Verdict:
    lifetimes = compute_lifetimes(history)
    listings = [each for each in history if each.kind == "list_parts"]
    verdict = Verdict(sum(len(each.entries) for each in listings),
                      f"entries in {len(listings)} listings")
    part_indexes: dict[str, int] = {}
    for listing in listings:
        path_prefix = f"{listing.path}/{listing.details['prefix'] or ''}"
        verdict.violations += find_scan_violations(
            listing, lifetimes, [path for path in lifetimes if path.startswith(path_prefix)])
        verdict.violations += find_part_violations(listing, part_indexes)
    return verdict
