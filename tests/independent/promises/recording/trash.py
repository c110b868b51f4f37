"""Trees that one client builds and removes, and that two clients then restore or purge at once."""

import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from .client import RecordingClient, generate_token
from .context import Context

TRASH_PARENTS = ("/removable/a", "/removable/b")
TIMEOUT_S = 45.0  # Outlasts each fault, so every result is known.
ACTIONS = (("restore",), ("purge",), ("restore", "purge"), ("purge", "restore"),
           ("restore", "restore"), ())


def build_tree(context: Context, client: RecordingClient, root: str) -> None:
    """Some trees span shards, and some exceed the 256 entries that a rename can carry."""
    directories = [root, f"{root}/child"]
    for path in directories:
        client.call("mkdir", path)
    paths = [f"{random.choice(directories)}/{index}"
             for index in range(random.choice((8, 8, 8, 300)))]
    if entry := client.call_batch("create", paths, has_keys=False)[0].entry:
        client.call("create", paths[0], replace=True, kept_locations=[tuple(entry.locations[0])])
    for path in random.sample(directories, random.randint(0, 2)):
        with context.record_interval("split", path):
            context.cluster.run_command("admin", "split", path, "--fragments", 3, "--timeout", 2)


def read_tree(client: RecordingClient, root: str) -> Any:
    """Returns the entries by relative path, or the name of the walk's error."""
    walk = client.record_walk("tree_walk", root)
    if walk.result != "ok":
        return walk.result
    entries = [(root, client.call("lookup", root).entry), *walk.entries]
    return sorted((path.removeprefix(root), entry) for path, entry in entries)


def find_trashed_trees(client: RecordingClient, root: str) -> list[Any]:
    return [tree for tree in client.client.list_trash() if tree.path == root]


def record_action(context: Context, trash_id: str, client: RecordingClient, action: str,
                  destination: str) -> str:
    with context.record_call(f"{action}_trash", trash_id) as operation:
        if action == "restore":
            client.client.restore_trash(trash_id, destination)
        else:
            client.client.purge_trash(trash_id)
    return operation.result


def record_cycle(context: Context, clients: list[RecordingClient], root: str,
                 details: dict[str, Any]) -> None:
    """Stores each observation in `details`. The observer keeps the routes of the removed tree."""
    owner, observer = clients
    details["original"] = read_tree(observer, root)
    details["removal"] = owner.call("remove_tree", root).result
    details["after_removal"] = read_tree(observer, f"{root}/child")
    trees = find_trashed_trees(observer, root)
    details["trashed"] = [read_tree(observer, tree.trash_path) for tree in trees]
    if not trees:
        return
    actions = details["actions"] = random.choice(ACTIONS)
    destinations = random.sample(
        [root, *(f"{parent}/{generate_token():x}" for parent in TRASH_PARENTS)], len(actions))
    with ThreadPoolExecutor(len(clients)) as executor:
        details["results"] = list(executor.map(partial(record_action, context, trees[0].id),
                                               clients, actions, destinations))
    details["destinations"] = [read_tree(observer, path) for path in destinations]
    details["trash_lookup"] = observer.call("lookup", f"{trees[0].trash_path}/child").result
    details["remaining_count"] = len(find_trashed_trees(observer, root))
    if destinations and random.random() < 0.7:
        owner.call("remove_tree", destinations[0], permanent=True)


def run_trash_client(context: Context) -> None:
    clients = [context.open_client("trash", TIMEOUT_S) for _ in range(2)]
    for _ in context.generate_ticks(0.1):
        root = f"{random.choice(TRASH_PARENTS)}/{generate_token():x}"
        build_tree(context, clients[0], root)
        with context.record_call("trash_cycle", root) as cycle:
            record_cycle(context, clients, root, cycle.details)
