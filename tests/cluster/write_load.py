"""A background load whose every request must succeed."""

from __future__ import annotations

import concurrent.futures
import contextlib
import threading
import uuid
from collections.abc import Iterator

import ridgeway

from local_cluster import LocalCluster

WRITER_COUNT = 4
# Long enough for a machine that is busy with other work.
REQUEST_TIMEOUT_S = 60


def write_files(client: ridgeway.Client, prefix: str, finished: threading.Event) -> list[str]:
    """Returns the files' paths. Writes one more file after `finished` is set."""
    paths: list[str] = []
    while True:
        is_last = finished.is_set()
        paths.append(f"{prefix}-{len(paths)}")
        client.create(f"{prefix}.tmp", size=len(paths))
        client.rename(f"{prefix}.tmp", paths[-1])
        assert client.lookup(paths[-1]).size == len(paths)
        if is_last:
            return paths


@contextlib.contextmanager
def run_write_load(cluster: LocalCluster) -> Iterator[None]:
    """Creates and renames files on several shards, and then checks that exactly they exist."""
    directory = f"/load-{uuid.uuid4().hex}"
    cluster.run("mkdir", directory)
    cluster.run("admin", "split", directory, "--fragments", 3)
    clients = [ridgeway.Client(cluster.config_path, timeout=REQUEST_TIMEOUT_S)
               for _ in range(WRITER_COUNT)]
    for client in clients:
        client.lookup(directory)
    finished = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(write_files, client, f"{directory}/{index}", finished)
                   for index, client in enumerate(clients)]
        try:
            yield
        finally:
            finished.set()
    expected_paths = {path for writer in writers for path in writer.result()}
    assert set(cluster.export_entries(directory)) == expected_paths
