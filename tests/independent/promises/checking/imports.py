"""Checks imports and mirrors. Their timeout outlasts each fault, so none may fail."""

from ..history import SERVER_COUNT, Operation
from .garbage import get_first_return_times_ns
from .verdict import Verdict

IMPORTED_ROOT = "/imported"


def select_imports(history: list[Operation]) -> list[Operation]:
    return [each for each in history if each.kind in ("import", "mirror")]


def check_imported_files(history: list[Operation]) -> Verdict:
    """Each walk has exactly the files of the last listing, with their sizes and locations."""
    imports = select_imports(history)
    walks = [each for each in history if each.kind == "imported_walk"]
    verdict = Verdict(len(walks), f"walks after {len(imports)} imports", [
        f"the {each.kind} at {each.invoked_ns} ended with {each.result}"
        for each in imports + walks if each.result != "ok"])
    for walk in walks:
        earlier = [each for each in imports if each.returned_ns <= walk.invoked_ns]
        expected = {path: (token, [[token % SERVER_COUNT, token]]) for each in earlier[-1:]
                    for path, token in each.details["tokens"].items()}
        actual = {path: (entry.size, entry.locations) for path, entry in walk.entries
                  if entry.type == "file"}
        verdict.violations += [
            f"the walk at {walk.invoked_ns} has {actual.get(path)} at {path}, and the listing "
            f"{expected.get(path)}" for path in sorted(actual.keys() | expected.keys())
            if actual.get(path) != expected.get(path)]
    return verdict


def check_imported_locations(history: list[Operation]) -> Verdict:
    """A location is delivered if and only if a listing lacks it, and after that mirror starts."""
    delivered_ns = get_first_return_times_ns(history, "read_garbage")
    listed: set[int] = set()
    released_ns: dict[int, int] = {}
    for each in select_imports(history):
        tokens = set(each.details["tokens"].values())
        released_ns |= dict.fromkeys(listed - tokens, each.invoked_ns)
        listed = tokens
    return Verdict(len(released_ns), "locations released by mirrors", [
        *(f"object {token} was delivered, but is in the last listing"
          for token in listed & delivered_ns.keys()),
        *(f"object {token} was released at {time_ns}, and delivered at {delivered_ns.get(token)}"
          for token, time_ns in released_ns.items() if delivered_ns.get(token, -1) < time_ns)])
