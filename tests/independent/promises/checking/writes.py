"""Checks what the results of writes mean, against every entry that any client observed."""

from collections import defaultdict
from itertools import groupby, pairwise
from typing import Iterator

from ..history import TIMEOUT_RESULTS, WRITE_KINDS, Entry, Operation
from .scans import FLAT_ROOT
from .verdict import Verdict

Observation = tuple[Operation, Entry]


def get_effect(observation: Observation) -> tuple[int, int]:
    return observation[1].id, observation[1].version


def generate_observations(history: list[Operation]) -> Iterator[Observation]:
    for operation in history:
        if operation.entry:
            yield operation, operation.entry
        if operation.kind != "restored_walk":
            for _, entry in operation.entries:
                yield operation, entry


def check_refused_writes(history: list[Operation]) -> Verdict:
    refused = {each.token: each for each in history if each.token and not each.may_have_applied}
    unavailable_count = sum(each.result == "unavailable" for each in refused.values())
    return Verdict(len(refused), f"refused writes, {unavailable_count} with unavailable", [
        f"{observer} observed the refused write {refused[entry.write_token]}"
        for observer, entry in generate_observations(history) if entry.write_token in refused])


def check_at_most_once(history: list[Operation]) -> Verdict:
    """A second execution gives a token another id or version, or fails an uncontended write."""
    writes = [each for each in history if each.kind in WRITE_KINDS]
    unknown_count = sum(each.result == "outcome_unknown" for each in writes)
    verdict = Verdict(len(writes), f"writes, {unknown_count} with outcome_unknown", [
        f"an uncontended write failed: {each}" for each in writes
        if each.path.startswith(FLAT_ROOT) and each.result not in TIMEOUT_RESULTS | {"ok"}])
    recoveries = [each for each in history if each.kind == "recover_shard"]

    def is_renewed_by_recovery(earlier: Observation, later: Observation) -> bool:
        """A recovery raises each file's version by a multiple of 2^14, and by at least 2^30."""
        increase = later[1].version - earlier[1].version
        return earlier[1].id == later[1].id and increase >= 2**30 and increase % 2**14 == 0 and any(
            earlier[0].invoked_ns <= each.returned_ns and each.invoked_ns <= later[0].returned_ns
            for each in recoveries)

    observations: dict[int, list[Observation]] = defaultdict(list)
    for observer, entry in generate_observations(history):
        if entry.id:
            observations[entry.write_token].append((observer, entry))
    for token, token_observations in observations.items():
        groups = [list(group) for _, group in groupby(sorted(token_observations, key=get_effect),
                                                      key=get_effect)]
        for earlier_group, later_group in pairwise(groups):
            earlier = max(earlier_group, key=lambda each: each[0].invoked_ns)
            later = min(later_group, key=lambda each: each[0].returned_ns)
            if not is_renewed_by_recovery(earlier, later):
                verdict.violations.append(f"token {token} has (id, version) {get_effect(earlier)}, "
                                          f"and {get_effect(later)} in {later[0]}")
    return verdict


def check_ids(history: list[Operation]) -> Verdict:
    ids: dict[int, int] = {}
    tokens: dict[int, int] = {}
    violations = []
    for observer, entry in generate_observations(history):
        token = entry.creation_token
        if entry.id and ids.setdefault(token, entry.id) != entry.id:
            violations.append(f"id {ids[token]} changed to {entry.id} in {observer}")
        if entry.id and tokens.setdefault(entry.id, token) != token:
            violations.append(f"id {entry.id} names a second entry in {observer}")
    return Verdict(len(tokens), "ids", violations)


def check_if_version(history: list[Operation]) -> Verdict:
    updates = [each for each in history if each.kind == "update" and each.details.get("if_version")]
    verdict = Verdict(len(updates), "conditional updates")
    winners: dict[tuple[int, int], Operation] = {}
    for update in updates:
        version = update.details["if_version"]
        if update.entry and (update.entry.version != version + 1 or
                             winners.setdefault((update.entry.id, version), update) is not update):
            verdict.violations.append(f"version {version} was not current for {update}")
    ids: dict[int, int] = {}
    for observer, entry in generate_observations(history):
        if entry.version and ids.setdefault(entry.version, entry.id) != entry.id:
            verdict.violations.append(f"id {ids[entry.version]} and id {entry.id} share version "
                                      f"{entry.version} in {observer}")
    return verdict
