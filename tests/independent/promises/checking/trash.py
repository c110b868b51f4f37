"""Checks the observations of each tree from its removal to its restore or purge."""

from typing import Any, Iterator

from ..history import Operation
from .verdict import Verdict


def find_cycle_violations(details: dict[str, Any]) -> Iterator[str]:
    """Trees are compared with their ids, versions and locations."""
    original, results = details["original"], details.get("results", [])
    expected = {
        "removal": "ok", "after_removal": "not_found", "trashed": [original],
        "destinations": [original if outcome == ("restore", "ok") else "not_found"
                         for outcome in zip(details.get("actions", []), results)],
        "trash_lookup": "not_found" if results else "ok", "remaining_count": 0 if results else 1}
    for name, value in expected.items():
        if details.get(name) != value:
            yield f"{name} is {details.get(name)!s:.200}, expected {value!s:.200}"
    if results and sorted(results) != ["not_found"] * (len(results) - 1) + ["ok"]:
        yield f"{details['actions']} returned {results}, expected exactly one success"


def check_trash_cycles(history: list[Operation]) -> Verdict:
    cycles = [each for each in history if each.kind == "trash_cycle"]
    race_count = sum(len(each.details.get("results", [])) > 1 for each in cycles)
    return Verdict(len(cycles), f"removed trees, {race_count} with concurrent calls", [
        f"{cycle.path} at {cycle.invoked_ns}: {text}" for cycle in cycles
        for text in (find_cycle_violations(cycle.details) if cycle.result == "ok"
                     else [f"list_trash failed with {cycle.result}"])])
