"""Fixtures for tests against real clusters. RIDGEWAY_BUILD_DIRECTORY selects the build."""

from __future__ import annotations

import contextlib
import itertools
import shutil
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY, LocalCluster, reserve_ports

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

directory_numbers = itertools.count()


@pytest.fixture(scope="session", autouse=True)
def host_cache_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Keeps the tickets and routes of the test clusters out of the user's cache."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RIDGEWAY_CACHE_DIRECTORY", str(tmp_path_factory.mktemp("host-cache")))
        yield


@contextlib.contextmanager
def manage_cluster(node_count: int) -> Iterator[LocalCluster]:
    """Yields a cluster that is not started. Afterwards kills its nodes and deletes its files."""
    with reserve_ports() as base_port:
        parent_directory = Path(tempfile.mkdtemp(prefix="ridgeway-test-"))
        cluster = LocalCluster(parent_directory / "cluster", node_count, base_port)
        try:
            yield cluster
        finally:
            cluster.kill_all_nodes()
            print(cluster.get_log_tails())  # pytest shows this only after a failure.
            shutil.rmtree(parent_directory)


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    """A running 3-node cluster that the tests of a module share. They must leave its nodes up."""
    with manage_cluster(node_count=3) as shared_cluster:
        shared_cluster.start()
        yield shared_cluster
        exited_nodes = [number for number in shared_cluster.get_node_numbers()
                        if shared_cluster.get_node_pid(number) is None]
        assert not exited_nodes, f"nodes {exited_nodes} exited during the tests"


@pytest.fixture
def create_cluster() -> Iterator[Callable[..., LocalCluster]]:
    """A factory of clusters for one test alone, which may stop or damage them."""
    with contextlib.ExitStack() as stack:

        def create(node_count: int = 3, start: bool = True) -> LocalCluster:
            private_cluster = stack.enter_context(manage_cluster(node_count))
            if start:
                private_cluster.start()
            return private_cluster

        yield create


@pytest.fixture
def directory(cluster: LocalCluster) -> str:
    """The path of a new, empty directory in the namespace of `cluster`."""
    path = f"/test-{next(directory_numbers)}"
    cluster.run("mkdir", path)
    return path
