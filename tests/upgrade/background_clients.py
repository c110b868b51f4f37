"""Clients of either release that run while a test changes the nodes, and their final checks."""

from __future__ import annotations

import concurrent.futures
import contextlib
import json
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import ridgeway

from local_cluster import wait_until
from mixed_cluster import PREVIOUS, RELEASES, MixedCluster, Release

# The storage server of each release's lifecycle client. No other client names them.
SERVERS = {release: 4_000_000_000 + index for index, release in enumerate(RELEASES)}


@contextlib.contextmanager
def repeat_bench(cluster: MixedCluster,
                 commands: list[tuple[Release, list[Any]]]) -> Iterator[list[Any]]:
    """Repeats each command of ridgeway-bench on a thread. Yields the list of their reports."""
    reports = []
    finished = threading.Event()

    def repeat_command(release: Release, arguments: list[Any]) -> None:
        while not finished.is_set():
            reports.append(cluster.run_with(release, *arguments, program="ridgeway-bench"))

    with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
        futures = [executor.submit(repeat_command, *command) for command in commands]
        try:
            yield reports
        finally:
            finished.set()
    for future in futures:
        future.result()


@contextlib.contextmanager
def start_lifecycle_client(cluster: MixedCluster,
                           release: Release) -> Iterator[subprocess.Popen[str]]:
    directory = f"/{release.name}"
    cluster.run_with(PREVIOUS, "mkdir", directory)
    cluster.run_with(PREVIOUS, "admin", "split", directory, "--fragments", cluster.node_count)
    package_directory = release.build_directory.resolve() / "python"
    with subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("lifecycle_client.py"),
                           cluster.config_path, directory, str(SERVERS[release])],
                          env=os.environ | {"PYTHONPATH": str(package_directory)},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert Path(process.stdout.readline()).is_relative_to(package_directory)
            yield process
        finally:
            process.kill()


def read_tree(client: ridgeway.Client, path: str) -> dict[Any, int]:
    return {entry.name: entry.locations[0].object for entry in client.list(path)}


def assert_namespace_matches(client: ridgeway.Client, directory: str, model: Any) -> None:
    tree_paths = [f"{directory}/{entry.name!s}" for entry in client.list(directory)]
    assert {path: read_tree(client, path) for path in tree_paths} == model["live_trees"]
    assert {tree.path: read_tree(client, tree.trash_path) for tree in client.list_trash()
            if tree.path.startswith(f"{directory}/")} == model["trashed_trees"]
    file_count = sum(map(len, model["live_trees"].values()))

    def has_expected_usage() -> bool:
        quota = client.get_quota(directory)
        assert quota is not None
        return ((quota.is_exact, quota.entry_count, quota.size_bytes)
                == (True, file_count + len(tree_paths), file_count))

    wait_until(has_expected_usage, f"the quota of {directory} counts {file_count} files")


def assert_garbage_matches(client: ridgeway.Client, models: dict[Release, Any]) -> None:
    """Exactly the locations that files have lost are delivered."""
    expected = {(SERVERS[release], object_id) for release, model in models.items()
                for object_id in model["released_objects"]}
    locations = [location for model in models.values() for location in model["delivered_locations"]]

    def is_all_delivered() -> bool:
        batch = client.read_garbage(limit=100_000)
        client.acknowledge_garbage(batch)
        locations.extend(batch.locations)
        delivered = {tuple(location) for location in locations if location[0] in SERVERS.values()}
        assert delivered <= expected
        return delivered == expected

    wait_until(is_all_delivered, f"all {len(expected)} released locations are delivered")


@contextlib.contextmanager
def run_lifecycle_clients(cluster: MixedCluster) -> Iterator[list[float]]:
    """Keeps one process of lifecycle_client.py for each release running.

    At the exit, the yielded list gets the monotonic time of each `unavailable` that a node gave as
    its final answer. Any other failure of a call is an error.
    """
    refusal_times_s: list[float] = []
    cluster.run_with(PREVIOUS, "garbage", "enable", "--delay", 1)
    with contextlib.ExitStack() as stack:
        processes = {release: stack.enter_context(start_lifecycle_client(cluster, release))
                     for release in RELEASES}
        cluster.is_under_load = True
        yield refusal_times_s
        models = {}
        for release, process in processes.items():
            output, _ = process.communicate(timeout=300)
            assert process.returncode == 0, f"the client of the {release.name} release has failed"
            models[release] = json.loads(output)
            refusal_times_s += models[release]["unconfirmed_refusal_times_s"]
    cluster.is_under_load = False
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for release, model in models.items():
            assert model["refusal_count"] and model["trashed_trees"] and model["released_objects"]
            assert_namespace_matches(client, f"/{release.name}", model)
        assert_garbage_matches(client, models)
