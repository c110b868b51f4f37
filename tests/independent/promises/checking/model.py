"""The sequential specification of the namespace, written from docs/clients.md.

Directories with at most two components exist from the start and never change. Where several
errors apply to one call, the documents give no precedence, so the model allows each of them.
"""

import math
from typing import NamedTuple, Optional

from ..history import Entry, Operation


class Inode(NamedTuple):
    type: str
    creation_token: int
    write_token: int
    version: int  # 0 if no client observed this version or an earlier one of the entry.


State = dict[str, Inode]


class Outcome(NamedTuple):
    """The allowed errors; if there are none, the returned inode and the next state."""

    errors: set[str]
    inode: Optional[Inode]
    state: State


def convert_entry(entry: Entry) -> Inode:
    return Inode(entry.type, entry.creation_token, entry.write_token, entry.version)


def get_observed_version(write: Operation) -> int:
    return write.entry.version if write.entry else 0


def is_at_or_below(path: str, ancestor: str) -> bool:
    return path == ancestor or path.startswith(ancestor + "/")


def find_parent_errors(state: State, path: str) -> set[str]:
    parent = path.rpartition("/")[0]
    if parent.count("/") <= 2:
        return set()
    if parent in state:
        return {"not_a_directory"} if state[parent].type == "file" else set()
    return find_parent_errors(state, parent) or {"not_found"}


def find_lookup_errors(state: State, path: str) -> set[str]:
    return set() if path in state else find_parent_errors(state, path) or {"not_found"}


def has_children(state: State, path: str) -> bool:
    return any(other.startswith(path + "/") for other in state)


def remove_subtree(state: State, root: str) -> State:
    return {path: inode for path, inode in state.items() if not is_at_or_below(path, root)}


def find_version_errors(inode: Inode, operation: Operation) -> set[str]:
    is_current = operation.details.get("if_version") in (None, inode.version)
    return set() if is_current else {"version_mismatch"}


def find_quota_errors(state: State, create: Operation) -> set[str]:
    """`details["quota"]` has the limits of the key's tree. A file's size is its creation token."""
    if not (quota := create.details.get("quota")):
        return set()
    sizes = {path: inode.creation_token for path, inode in state.items() if inode.type == "file"}
    free_bytes = quota.get("bytes", math.inf) - sum(sizes.values())
    adds_bytes = create.kind == "create" and create.token > sizes.get(create.path, 0)
    refuses_names = free_bytes < 0 or len(state) >= quota.get("entries", math.inf)
    is_refused = adds_bytes and free_bytes <= 0 or refuses_names and create.path not in state
    return {"quota_exceeded"} if is_refused else set()


def apply_create(state: State, operation: Operation) -> Outcome:
    errors = find_parent_errors(state, operation.path) | find_quota_errors(state, operation)
    if replaced := state.get(operation.path):
        if not operation.details.get("replace"):
            errors.add("exists")
        elif replaced.type != "file":
            errors.add("is_a_directory")
    entry_type = "file" if operation.kind == "create" else "directory"
    inode = Inode(entry_type, operation.token, operation.token, get_observed_version(operation))
    return Outcome(errors, inode, {**state, operation.path: inode})


def apply_update(state: State, operation: Operation) -> Outcome:
    inode = state[operation.path]
    errors = set() if inode.type == "file" else {"is_a_directory"}
    errors |= find_version_errors(inode, operation)
    version = inode.version + 1 if inode.version else get_observed_version(operation)
    inode = inode._replace(write_token=operation.token, version=version)
    return Outcome(errors, inode, {**state, operation.path: inode})


def apply_removal(state: State, operation: Operation) -> Outcome:
    inode = state[operation.path]
    next_state = remove_subtree(state, operation.path)
    errors = find_version_errors(inode, operation)
    if operation.kind == "delete":
        if inode.type != "file":
            errors.add("is_a_directory")
        return Outcome(errors, inode, next_state)
    if inode.type == "file":
        errors.add("not_a_directory")
    if operation.kind == "rmdir" and has_children(state, operation.path):
        errors.add("not_empty")
    return Outcome(errors, None, next_state)


def apply_rename(state: State, operation: Operation) -> Outcome:
    source, destination = operation.path, operation.destination
    errors = find_lookup_errors(state, source) | find_parent_errors(state, destination)
    if source in state:
        errors |= find_version_errors(state[source], operation)
    if is_at_or_below(destination, source):
        errors.add("invalid_argument")
    replaced = state.get(destination)
    if replaced and not operation.details.get("replace"):
        errors.add("exists")
    elif replaced:
        if has_children(state, destination):
            errors.add("not_empty")
        if source in state and state[source].type != replaced.type:
            errors.add("not_a_directory" if replaced.type == "file" else "is_a_directory")
    if errors:
        return Outcome(errors, None, state)
    next_state = {destination + path[len(source):] if is_at_or_below(path, source) else path: inode
                  for path, inode in state.items() if path != destination}
    return Outcome(errors, replaced, next_state)


def apply_operation(state: State, operation: Operation) -> Outcome:
    """Returns what `operation` does in `state`, which is not modified."""
    if operation.kind in ("create", "mkdir"):
        return apply_create(state, operation)
    if operation.kind == "rename":
        return apply_rename(state, operation)
    errors = find_lookup_errors(state, operation.path)
    if errors or operation.kind == "lookup":
        return Outcome(errors, state.get(operation.path), state)
    if operation.kind == "update":
        return apply_update(state, operation)
    return apply_removal(state, operation)


def matches_snapshot(state: State, entries: list[tuple[str, Entry]]) -> bool:
    return len(entries) == len(state) and state == {
        path: convert_entry(entry)._replace(version=entry.version or state[path].version)
        for path, entry in entries if path in state}


def compute_next_state(state: State, operation: Operation) -> Optional[State]:
    """Returns the state after `operation`, or None if `state` cannot explain its result."""
    if operation.kind == "snapshot":
        return state if matches_snapshot(state, operation.entries) else None
    outcome = apply_operation(state, operation)
    if not operation.may_have_applied:
        return state if operation.result in outcome.errors else None
    if outcome.errors:
        return None
    observed_inode = convert_entry(operation.entry) if operation.entry else None
    if operation.result == "ok" and observed_inode != outcome.inode:
        return None
    return outcome.state
