"""Usage: lifecycle_client.py CLIENT_TOML DIRECTORY SERVER

Uses a quota, the trash and the garbage queue through one client, until the standard input ends. It
checks each answer against a model, and fails at any unexpected error. Then it prints the model as
JSON. Each file has one location, on SERVER. It runs with the Python package of either release.
"""

from __future__ import annotations

import concurrent.futures
import contextlib
import errno
import itertools
import json
import random
import select
import sys
import time

import ridgeway

# Longer than any fault of a test, so that no outcome is unknown.
REQUEST_TIMEOUT_S = 120
ENTRY_LIMIT = 120
TREE_COUNT = 6


def is_stopped(wait_s: float) -> bool:
    return bool(select.select([sys.stdin], [], [], wait_s)[0])


class Workload:
    def __init__(self, client: ridgeway.Client, directory: str, server: int) -> None:
        self.client = client
        self.directory = directory
        self.server = server
        self.random = random.Random(server)
        self.numbers = itertools.count(1)
        # The object id of each file name, by the path of the tree.
        self.live_trees: dict[str, dict[str, int]] = {}
        self.trashed_trees: dict[str, dict[str, int]] = {}
        self.released_objects: list[int] = []
        self.refusal_count = 0
        self.unconfirmed_refusal_times_s: list[float] = []

    def run_step(self) -> None:
        try:
            if len(self.live_trees) < TREE_COUNT:
                self.create_tree()
        except OSError as error:
            self.count_refusal(error)
        if not self.live_trees:
            return
        weights = {self.create_file: 60, self.update_file: 10, self.rename_file: 15,
                   self.delete_file: 10, self.check_tree: 10, self.remove_tree: 1,
                   self.restore_or_purge_tree: 1}
        operation, = self.random.choices(list(weights), list(weights.values()))
        try:
            operation(self.random.choice(list(self.live_trees)))
        except OSError as error:
            self.count_refusal(error)

    def count_refusal(self, error: OSError) -> None:
        if error.errno == errno.EDQUOT:
            self.refusal_count += 1
        elif str(error.strerror).endswith('": unavailable'):
            # Without a cause, it is the answer of a 0.2.0 node that cannot confirm a full quota.
            self.unconfirmed_refusal_times_s.append(time.monotonic())
        else:
            raise error

    def choose_name(self, tree: str) -> str | None:
        return self.random.choice(list(self.live_trees[tree])) if self.live_trees[tree] else None

    def create_tree(self) -> None:
        tree = f"{self.directory}/tree-{next(self.numbers)}"
        self.client.mkdir(tree)
        self.live_trees[tree] = {}

    def create_file(self, tree: str) -> None:
        number = next(self.numbers)
        self.client.create(f"{tree}/{number}", size=1, locations=[(self.server, number)])
        self.live_trees[tree][str(number)] = number

    def update_file(self, tree: str) -> None:
        if name := self.choose_name(tree):
            number = next(self.numbers)
            self.client.update(f"{tree}/{name}", locations=[(self.server, number)],
                               if_version=self.client.lookup(f"{tree}/{name}").version)
            self.released_objects.append(self.live_trees[tree][name])
            self.live_trees[tree][name] = number

    def rename_file(self, tree: str) -> None:
        other_tree = self.random.choice(list(self.live_trees))
        if other_tree == tree or not (name := self.choose_name(tree)):
            return
        new_name = self.random.choice([name, self.choose_name(other_tree) or name])
        self.client.rename(f"{tree}/{name}", f"{other_tree}/{new_name}", replace=True)
        if new_name in self.live_trees[other_tree]:
            self.released_objects.append(self.live_trees[other_tree][new_name])
        self.live_trees[other_tree][new_name] = self.live_trees[tree].pop(name)

    def delete_file(self, tree: str) -> None:
        if name := self.choose_name(tree):
            self.client.delete(f"{tree}/{name}")
            self.released_objects.append(self.live_trees[tree].pop(name))

    def check_tree(self, tree: str) -> None:
        files = {entry.name: entry.locations[0].object for entry in self.client.list(tree)}
        assert files == self.live_trees[tree], f"{tree} has {files}, not {self.live_trees[tree]}"

    def remove_tree(self, tree: str) -> None:
        is_permanent = self.random.random() < 0.2
        self.client.remove_tree(tree, permanent=is_permanent)
        if is_permanent:
            self.released_objects += self.live_trees.pop(tree).values()
        else:
            self.trashed_trees[tree] = self.live_trees.pop(tree)

    def restore_or_purge_tree(self, _: str) -> None:
        if len(self.trashed_trees) < 3:  # The first ones stay for the whole run.
            return
        tree = self.random.choice(list(self.trashed_trees)[2:])
        trash_id, = (item.id for item in self.client.list_trash() if item.path == tree)
        if self.random.random() < 0.5:
            self.client.restore_trash(trash_id)
            self.live_trees[tree] = self.trashed_trees.pop(tree)
        else:
            self.client.purge_trash(trash_id)
            self.released_objects += self.trashed_trees.pop(tree).values()


def collect_garbage(client: ridgeway.Client) -> list[ridgeway.Location]:
    locations = []
    while not is_stopped(wait_s=0.2):
        with contextlib.suppress(ridgeway.UnavailableError):  # A replica is down.
            batch = client.read_garbage(limit=10_000)
            locations += batch.locations
            client.acknowledge_garbage(batch)
    return locations


def main() -> None:
    config_path, directory, server = sys.argv[1:]
    client = ridgeway.Client(config_path, timeout=REQUEST_TIMEOUT_S)
    client.set_quota(directory, entries=ENTRY_LIMIT)
    workload = Workload(client, directory, int(server))
    print(ridgeway.__file__, flush=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        collector = executor.submit(collect_garbage, client)
        while not is_stopped(wait_s=0.001):
            workload.run_step()
    json.dump({"live_trees": workload.live_trees, "trashed_trees": workload.trashed_trees,
               "released_objects": workload.released_objects,
               "refusal_count": workload.refusal_count,
               "unconfirmed_refusal_times_s": workload.unconfirmed_refusal_times_s,
               "delivered_locations": collector.result()}, sys.stdout)


if __name__ == "__main__":
    main()
