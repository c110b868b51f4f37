"""Contended operations of every kind on small trees. Each round has new trees."""

import random
from collections import Counter
from typing import Any

from ..checking.ordering import PADDING_PREFIX, TREE_ROOT
from .client import RecordingClient, generate_token
from .context import Context

TREE_COUNT = 4
LARGE_TREE_INDEX = 0  # Has a directory above the 256 entries that a rename can carry.
CACHED_TREE_INDEX = 1  # Also gets lookups with max_staleness.
PADDING_FILE_COUNT = 300
DIRECTORY_NAMES, FILE_NAMES = "ab", "f"
MAX_UNKNOWN_WRITE_COUNT = 2  # For each client and tree, to bound the checker's search.
KIND_WEIGHTS = {"lookup": 30, "create": 12, "mkdir": 14, "update": 14, "rename": 20, "delete": 5,
                "rmdir": 3, "remove_tree": 2}


def get_tree_root(round_index: int, tree_index: int) -> str:
    return f"{TREE_ROOT}{round_index}-{tree_index}"


def choose_path(root: str, leaf_names: str = DIRECTORY_NAMES + FILE_NAMES) -> str:
    parents = random.choices(DIRECTORY_NAMES, k=random.choice((0, 0, 0, 1, 1, 1, 2)))
    return "/".join([root, *parents, random.choice(leaf_names)])


def choose_leaf_names(kind: str) -> str:
    """Mostly returns the names that suit `kind`, so that a good part of the writes succeed."""
    if kind == "lookup" or random.random() < 0.05:
        return DIRECTORY_NAMES + FILE_NAMES
    if kind == "rename":
        return random.choice((DIRECTORY_NAMES, FILE_NAMES))
    return FILE_NAMES if kind in ("create", "update", "delete") else DIRECTORY_NAMES


def create_trees(context: Context, client: RecordingClient, round_index: int) -> None:
    """Creates the trees of a round, and directs the workers to them."""
    for tree_index in range(TREE_COUNT):
        root = get_tree_root(round_index, tree_index)
        client.client.mkdir(root)
        if tree_index != CACHED_TREE_INDEX:
            with context.record_interval("split", root):
                context.cluster.run_command("admin", "split", root, "--fragments", 4)
    root = get_tree_root(round_index, LARGE_TREE_INDEX)
    client.call("mkdir", f"{root}/a", root)
    client.call("create", f"{root}/a/retained", root)
    tokens = [generate_token() for _ in range(PADDING_FILE_COUNT)]
    client.client.create_many([(f"{root}/a/{PADDING_PREFIX}{token}", token, [(0, token)])
                               for token in tokens])
    context.round_index.value = round_index


def run_tree_client(context: Context, timeout_s: float) -> None:
    client = context.open_client("tree", timeout_s)
    unknown_counts: Counter[str] = Counter()
    for tick in context.generate_ticks(0.025):
        tree_index = tick % TREE_COUNT
        root = get_tree_root(context.round_index.value, tree_index)
        kind, = random.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
        if (unknown_counts[root] >= MAX_UNKNOWN_WRITE_COUNT
                or kind == "remove_tree" and tree_index == LARGE_TREE_INDEX):
            kind = "lookup"
        leaf_names = choose_leaf_names(kind)
        path = choose_path(root, leaf_names)
        arguments: dict[str, Any] = {}
        if kind == "rename":
            arguments = {"destination": choose_path(root, leaf_names),
                         "replace": random.random() < 0.5}
            if arguments["destination"] == path:
                continue
        if kind == "update" and (entry := client.call("lookup", path, root).entry):
            arguments = {"if_version": entry.version}
        result = client.call(kind, path, root, **arguments).result
        unknown_counts[root] += result == "outcome_unknown"
        if tree_index == CACHED_TREE_INDEX:
            for cached_path in (path, choose_path(root)):
                client.call("lookup", cached_path, root, max_staleness=random.choice((0.15, 1.0)))
        else:
            client.call("lookup", choose_path(root), root)
