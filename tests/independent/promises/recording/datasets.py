"""Chains of dataset versions. Each is written, sealed, cloned, linked and removed."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ..checking.datasets import DATASET_ROOT
from ..history import Operation
from .background import repartition_directory
from .client import RecordingClient, generate_token
from .context import Context
from .trash import TIMEOUT_S

SUBDIRECTORY = "/child"
CYCLES_PER_CHAIN = 8


class DatasetChain:
    """Only one thread writes files at a time, so `_write_tokens` has the expected contents."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._owner, self._writer, self._observer = (
            context.open_client("dataset", TIMEOUT_S) for _ in range(3))
        self._writer.writes_attributes = True
        self._root = f"{DATASET_ROOT}/{generate_token():x}"
        self._link = f"{self._root}/latest"
        self._write_tokens: dict[str, int] = {}

    def create_first_version(self) -> None:
        """Some versions exceed the 256 entries that a rename can carry."""
        source = f"{self._root}/v0"
        for path in (self._root, source, source + SUBDIRECTORY):
            self._owner.call("mkdir", path)
        paths = [source + self._generate_name() for _ in range(random.choice((20, 20, 300)))]
        self._write_tokens = {each.path.removeprefix(source): each.token
                              for each in self._owner.call_batch("create", paths, has_keys=False)}
        self._owner.client.create_symlink(self._link, "v0")

    def record_cycle(self, index: int) -> bool:
        """Makes version `index` + 1. Returns whether all calls succeeded."""
        source, destination = f"{self._root}/v{index}", f"{self._root}/v{index + 1}"
        repartition_directory(self._context, source + random.choice(("", SUBDIRECTORY)))
        is_cloned = threading.Event()
        with self._context.record_call("dataset_cycle", source, destination=destination) as cycle:
            with ThreadPoolExecutor(2) as executor:
                writes = executor.submit(self._write_files, source, is_cloned)
                polls = executor.submit(self._poll_tree, destination, is_cloned)
                try:
                    time.sleep(random.uniform(0, 0.3))
                    self._seal_and_clone(cycle)
                finally:
                    is_cloned.set()
            cycle.details |= {"writes": writes.result(), "polls": polls.result(),
                              "write_tokens": dict(self._write_tokens)}
            self._switch_version(cycle)
        return cycle.result == "ok"

    def _generate_name(self) -> str:
        return f"{random.choice(('', SUBDIRECTORY))}/part-{generate_token():x}"

    def _read_tree(self, client: RecordingClient, root: str) -> Any:
        walk = client.record_walk("tree_walk", root)
        if walk.result != "ok":
            return walk.result
        return {path.removeprefix(root): entry for path, entry in walk.entries}

    def _write_files(self, root: str, is_cloned: threading.Event) -> list[tuple[int, int, str]]:
        """Returns the invocation time, the return time and the result of each write."""
        results = []
        while not is_cloned.wait(0.005):
            kind, name, arguments = "create", self._generate_name(), {}
            if self._write_tokens and random.random() < 0.7:
                kind = random.choice(("create", "update", "delete"))
                name = random.choice(list(self._write_tokens))
                arguments = {"replace": True} if kind == "create" else {}
            write = self._writer.call(kind, root + name, "", "", **arguments)
            if write.result == "ok" and kind == "delete":
                del self._write_tokens[name]
            elif write.result == "ok":
                self._write_tokens[name] = write.token
            results.append((write.invoked_ns, write.returned_ns, write.result))
        return results

    def _poll_tree(self, root: str, is_cloned: threading.Event) -> list[Any]:
        """Returns the distinct results."""
        trees = []
        while not is_cloned.wait(0.005):
            if (tree := self._read_tree(self._observer, root)) not in trees:
                trees.append(tree)
        return trees

    def _seal_and_clone(self, cycle: Operation) -> None:
        client, details = self._owner.client, cycle.details
        details["seal_invoked_ns"] = time.monotonic_ns()
        details["seal_id"] = client.seal_tree(cycle.path)
        details["seal_returned_ns"] = time.monotonic_ns()
        details["sealed"] = self._read_tree(self._owner, cycle.path)
        details["clone_totals"] = client.clone_tree(cycle.path, cycle.destination)
        details["clone"] = self._read_tree(self._owner, cycle.destination)

    def _switch_version(self, cycle: Operation) -> None:
        owner, observer, details = self._owner.client, self._observer.client, cycle.details
        details["source_after_clone"] = self._read_tree(self._observer, cycle.path)
        details["observed_seal_ids"] = [
            observer.get_seal(path) for path in (cycle.path + SUBDIRECTORY, cycle.destination)]
        details["resolved_paths"] = [observer.resolve_path(self._link + SUBDIRECTORY)]
        owner.update(self._link, link_target=cycle.destination.rpartition("/")[2],
                     if_version=owner.lookup(self._link).version)
        details["resolved_paths"].append(observer.resolve_path(self._link + SUBDIRECTORY))
        owner.unseal_tree(cycle.path)
        details["observed_seal_ids"].append(observer.get_seal(cycle.path + SUBDIRECTORY))
        owner.remove_tree(cycle.path, permanent=random.random() < 0.9)


def run_dataset_client(context: Context) -> None:
    while not context.is_stopping.value:
        chain = DatasetChain(context)
        chain.create_first_version()
        for index in range(CYCLES_PER_CHAIN):
            if context.is_stopping.value or not chain.record_cycle(index):
                break


def run_sweeper(context: Context) -> None:
    for _ in context.generate_ticks(0.7):
        with context.record_interval("sweep") as operation:
            operation.details = context.cluster.run_command("garbage", "sweep", "--timeout", 5)
