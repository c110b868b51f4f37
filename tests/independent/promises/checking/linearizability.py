"""A depth-first search for a sequential order that explains the operations of one key."""

from dataclasses import replace
from typing import Iterator, NamedTuple, Optional

from ..history import WRITE_KINDS, Operation
from .model import State, compute_next_state, is_at_or_below
from .writes import generate_observations

MAX_CONFIGURATION_COUNT = 300_000


class SearchLimitError(Exception):
    """The search visited MAX_CONFIGURATION_COUNT configurations without a result."""


class Configuration(NamedTuple):
    pending_mask: int  # The operations with a known result that are not linearized yet.
    applied_unknown_mask: int  # The writes with `outcome_unknown` that are linearized.
    state: State


def is_mutation(operation: Operation) -> bool:
    return operation.kind in WRITE_KINDS and operation.result == "ok"


def extend_by_staleness(operation: Operation) -> Operation:
    """A cached lookup is a lookup that was invoked `max_staleness` seconds earlier."""
    staleness_s = operation.details.get("max_staleness")
    if not staleness_s:
        return operation
    return replace(operation, invoked_ns=operation.invoked_ns - int(staleness_s * 1e9))


class Search:
    def __init__(self, operations: list[Operation]) -> None:
        # The cluster chooses an entry's first version. Only other calls show it for these writes.
        entries = {entry.write_token: entry for _, entry in generate_observations(operations)
                   if entry.version}
        self._unknown = [replace(each, entry=entries.get(each.token)) for each in operations
                         if each.result == "outcome_unknown"]
        self._known = sorted((extend_by_staleness(each) for each in operations
                              if each.result not in ("outcome_unknown", "unavailable")),
                             key=lambda each: each.invoked_ns)
        self._mutations = [pair for pair in enumerate(self._known) if is_mutation(pair[1])]
        self._predecessor_masks = [self._compute_predecessor_mask(each) for each in self._known]

    def find_unexplained_operation(self) -> Optional[Operation]:
        """Returns None if an order exists, else the operation that blocks the longest prefix."""
        visited: dict[object, list[int]] = {}
        smallest_mask = (1 << len(self._known)) - 1
        stack = [iter([Configuration(smallest_mask, 0, {})])]
        configuration_count = 0
        while stack:
            configuration = next(stack[-1], None)
            if configuration is None:
                stack.pop()
                continue
            configuration = self._linearize_reads(configuration)
            pending_mask, unknown_mask, state = configuration
            if not pending_mask:
                return None
            # A configuration that has spent fewer unknown writes can do all that this one can.
            masks = visited.setdefault((pending_mask, frozenset(state.items())), [])
            if any(mask & unknown_mask == mask for mask in masks):
                continue
            masks.append(unknown_mask)
            configuration_count += 1
            if configuration_count > MAX_CONFIGURATION_COUNT:
                raise SearchLimitError
            smallest_mask = min(smallest_mask, pending_mask, key=int.bit_count)
            stack.append(self._generate_successors(configuration))
        return self._known[self._list_candidates(smallest_mask)[0]]

    def _compute_predecessor_mask(self, lookup: Operation) -> int:
        """A cached lookup follows its client's completed writes to the path or an ancestor."""
        if not lookup.details.get("max_staleness"):
            return 0
        return sum(1 << index for index, write in self._mutations
                   if write.client == lookup.client and write.returned_ns < lookup.returned_ns
                   and any(path and is_at_or_below(lookup.path, path)
                           for path in (write.path, write.destination)))

    def _list_candidates(self, pending_mask: int) -> list[int]:
        """Returns the indexes that no pending operation precedes, earliest return first."""
        indexes = []
        deadline_ns = float("inf")
        remaining_mask = pending_mask
        while remaining_mask:
            index = (remaining_mask & -remaining_mask).bit_length() - 1
            remaining_mask &= remaining_mask - 1
            if self._known[index].invoked_ns > deadline_ns:
                break
            deadline_ns = min(deadline_ns, self._known[index].returned_ns)
            if not self._predecessor_masks[index] & pending_mask:
                indexes.append(index)
        return sorted(indexes, key=lambda index: self._known[index].returned_ns)

    def _linearize_reads(self, configuration: Configuration) -> Configuration:
        """An operation without an effect can be linearized as soon as the state explains it."""
        pending_mask, _, state = configuration
        rejected_mask = 0
        while True:
            previous_mask = pending_mask
            for index in self._list_candidates(pending_mask):
                operation = self._known[index]
                if rejected_mask >> index & 1 or is_mutation(operation):
                    continue
                if compute_next_state(state, operation) is None:
                    rejected_mask |= 1 << index
                else:
                    pending_mask ^= 1 << index
            if pending_mask == previous_mask:
                return configuration._replace(pending_mask=pending_mask)

    def _generate_successors(self, configuration: Configuration) -> Iterator[Configuration]:
        pending_mask, unknown_mask, state = configuration
        candidates = self._list_candidates(pending_mask)
        for index in candidates:
            if is_mutation(self._known[index]):
                next_state = compute_next_state(state, self._known[index])
                if next_state is not None:
                    yield Configuration(pending_mask ^ 1 << index, unknown_mask, next_state)
        deadline_ns = self._known[candidates[0]].returned_ns
        for index, write in enumerate(self._unknown):
            if write.invoked_ns <= deadline_ns and not unknown_mask >> index & 1:
                next_state = compute_next_state(state, write)
                if next_state is not None:
                    yield Configuration(pending_mask, unknown_mask | 1 << index, next_state)
