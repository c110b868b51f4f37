"""Checks that each observed entry has the attributes of the writes that its tokens name."""

from ..history import Operation
from .verdict import Verdict
from .writes import generate_observations


def check_attributes(history: list[Operation]) -> Verdict:
    """All updates name the same attributes, so only the creation and the last write matter."""
    written = {each.token: each.details.get("attributes", {}) for each in history if each.token}
    verdict = Verdict(0, "entries with attributes")
    for observer, entry in generate_observations(history):
        if entry.creation_token in written and entry.write_token in written:
            expected = written[entry.creation_token] | written[entry.write_token]
            verdict.evidence_count += bool(expected)
            if expected != {name: value for name, value in (entry.attributes or {}).items()
                            if name != "is_shared"}:
                verdict.violations.append(f"expected {expected} in {entry} of {observer}")
    return verdict
