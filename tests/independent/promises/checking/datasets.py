"""Checks each version of a dataset, from its seal to its removal. See docs/datasets.md."""

from collections import Counter
from typing import Any, Callable, Iterator

from ..history import Entry, Operation
from .verdict import Verdict

DATASET_ROOT = "/datasets"


def parse_tree(tree: Any) -> dict[str, Entry]:
    """A walk that failed becomes one entry with the name of its error."""
    if isinstance(tree, str):
        return {tree: Entry(0, "error", 0, 0, 0, [])}
    return {name: Entry(*entry) for name, entry in tree.items()}


def mark_as_shared(tree: dict[str, Entry]) -> dict[str, Entry]:
    return {name: entry._replace(attributes={**(entry.attributes or {}), "is_shared": True})
            if entry.type == "file" else entry for name, entry in tree.items()}


def clear_fields(tree: dict[str, Entry], **fields: Any) -> dict[str, Entry]:
    return {name: entry._replace(**fields) for name, entry in tree.items()}


def find_differences(label: str, expected: dict[str, Any], actual: dict[str, Any]) -> Iterator[str]:
    for name in sorted(expected.keys() | actual.keys()):
        if expected.get(name) != actual.get(name):
            yield f"{label} has {actual.get(name)} at {name}, expected {expected.get(name)}"


def find_seal_violations(cycle: Operation) -> Iterator[str]:
    """The sealed tree has exactly the acknowledged writes, and never changes."""
    details = cycle.details
    for invoked_ns, returned_ns, result in details["writes"]:
        if not (result == "ok" and invoked_ns <= details["seal_returned_ns"]
                or result == "read_only" and returned_ns >= details["seal_invoked_ns"]):
            yield f"the write at {invoked_ns} returned {result}"
    sealed = parse_tree(details["sealed"])
    yield from find_differences("the sealed tree", details["write_tokens"], {
        name: entry.write_token for name, entry in sealed.items() if entry.type != "directory"})
    yield from find_differences("the source", clear_fields(mark_as_shared(sealed), version=0),
                                clear_fields(parse_tree(details["source_after_clone"]), version=0))
    if details["observed_seal_ids"] != [details["seal_id"], None, None]:
        yield f"get_seal returned {details['observed_seal_ids']} for seal {details['seal_id']}"


def find_clone_violations(cycle: Operation) -> Iterator[str]:
    """The copy appears atomically, and equals its source but for ids and versions."""
    details = cycle.details
    expected = clear_fields(mark_as_shared(parse_tree(details["sealed"])), id=0, version=0)
    for tree in [details["clone"], *(each for each in details["polls"] if each != "not_found")]:
        yield from find_differences("the clone", expected,
                                    clear_fields(parse_tree(tree), id=0, version=0))
    sizes = [entry.size for entry in expected.values() if entry.type == "file"]
    if list(details["clone_totals"]) != [len(sizes), len(expected) - len(sizes), sum(sizes)]:
        yield f"clone_tree returned {details['clone_totals']} for {len(sizes)} files"


def find_link_violations(cycle: Operation) -> Iterator[str]:
    roots = [path.rpartition("/")[0] for path in cycle.details["resolved_paths"]]
    if roots != [cycle.path, cycle.destination]:
        yield f"the link led to {roots} before and after its update"


def check_cycles(history: list[Operation],
                 find_violations: Callable[[Operation], Iterator[str]]) -> Verdict:
    """The clients' timeout outlasts each fault, so no call may fail."""
    cycles = [each for each in history if each.kind == "dataset_cycle"]
    return Verdict(len(cycles), "dataset versions", [
        f"{cycle.path} at {cycle.invoked_ns}: {text}" for cycle in cycles
        for text in (find_violations(cycle) if cycle.result == "ok"
                     else [f"a call failed with {cycle.result}"])])


def check_seals(history: list[Operation]) -> Verdict:
    verdict = check_cycles(history, find_seal_violations)
    cycles = [each.details for each in history if each.kind == "dataset_cycle"]
    results = Counter(result for each in cycles for *_, result in each.get("writes", ()))
    verdict.evidence_unit += f", {results['read_only']} refused writes"
    seal_ids = Counter(each["seal_id"] for each in cycles if "seal_id" in each)
    verdict.violations += [f"{count} seals have the id {seal_id}"
                           for seal_id, count in seal_ids.items() if count > 1]
    return verdict
