"""Contended writes with `replace` and `if_version`, in small trees with and without a quota."""

import random
from collections import Counter
from typing import Any

from ..checking.ordering import TREE_ROOT
from .client import RecordingClient
from .context import Context
from .tree_workload import MAX_UNKNOWN_WRITE_COUNT

# A tree without a quota is split. One with a quota only migrates, so its limits are exact.
TREE_QUOTAS: list[dict[str, int]] = [{}, {}, {"entries": 3}, {"bytes": 2**60}]
FILE_NAMES = "fghi"
KIND_WEIGHTS = {"create": 30, "update": 15, "update_many": 15, "rename": 15, "delete": 15,
                "mkdir": 5, "rmdir": 5}


def list_conditional_roots(round_index: int) -> list[str]:
    return [f"{TREE_ROOT}conditional-{round_index}-{index}" for index in range(len(TREE_QUOTAS))]


def create_conditional_trees(context: Context, client: RecordingClient, round_index: int) -> None:
    for root, quota in zip(list_conditional_roots(round_index), TREE_QUOTAS):
        client.client.mkdir(root)
        if quota:
            client.client.set_quota(root, **quota)
        else:
            context.cluster.run_command("admin", "split", root, "--fragments", 4)


def send_write(client: RecordingClient, root: str, quota: dict[str, int]) -> list[str]:
    """Looks two files up, and sends a write that depends on them. Returns its items' results."""
    kind, = random.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
    path, other_path = (f"{root}/{name}" for name in random.sample(FILE_NAMES, 2))
    entries = {each: entry for each in (other_path, path)
               if (entry := client.call("lookup", each, root).entry)}
    if kind == "update_many":
        versions = {each: entry.version for each, entry in entries.items()}
        return [each.result for each in client.call_update_batch(versions, root)]
    arguments: dict[str, Any] = {"quota": quota}
    if kind in ("mkdir", "rmdir"):
        path = f"{root}/directory"
    if kind in ("create", "rename"):
        arguments["replace"] = random.random() < 0.8
    if kind == "rename":
        arguments["destination"] = other_path
    if kind != "create" and path in entries:
        arguments["if_version"] = entries[path].version
        if kind == "update":
            arguments["kept_locations"] = [tuple(entries[path].locations[0])]
    return [client.call(kind, path, root, **arguments).result]


def run_conditional_client(context: Context, timeout_s: float) -> None:
    clients = [context.open_client("exact_quota" if quota else "conditional", timeout_s)
               for quota in TREE_QUOTAS]
    unknown_counts: Counter[str] = Counter()
    for tick in context.generate_ticks(0.025):
        index = tick % len(TREE_QUOTAS)
        root = list_conditional_roots(context.round_index.value)[index]
        if unknown_counts[root] < MAX_UNKNOWN_WRITE_COUNT:
            results = send_write(clients[index], root, TREE_QUOTAS[index])
            unknown_counts[root] += results.count("outcome_unknown")
