"""The part of a release's fixture that needs feature version 6.

It has attributes, links, layouts, seals, shared files, the change feed and an object store.
"""

from __future__ import annotations

import json
from pathlib import Path
from typing import Any

import ridgeway
from ridgeway.fsspec import RidgewayFileSystem
from ridgeway.object_store import FsspecObjectStore
from ridgeway.staging import StagingEntry, free_abandoned_objects

from local_cluster import LocalCluster

DATASETS_NAME = "datasets.json"
PARTS_NAME = "backup-parts"
OBJECTS_NAME = "objects"

# The first dataset is in the snapshots, and the second in the logs.
DATASET_SERVERS = (201, 202)
STORE_SERVER = 203
APPENDED_PATH = "/appended"
APPENDED_PIECES = (b"first object, ", b"second object")


def open_object_store(parent_directory: Path) -> FsspecObjectStore:
    return FsspecObjectStore(parent_directory / OBJECTS_NAME, servers=[STORE_SERVER])


def write_dataset(cluster: LocalCluster, client: ridgeway.Client, server: int) -> None:
    """Writes a sealed version and its clone, with objects of the storage server `server`.

    Leaves two candidates of a sweep: (server, 0), which the sealed version still has, and
    (server, 99), which no file has.
    """
    root = f"/dataset-{server}"
    client.mkdir(f"{root}/v1/train", parents=True)
    client.update(f"{root}/v1", mode=0o2750, uid=2**32 - 1, gid=0, mtime_ns=5,
                  user_attributes={"license": b"\x00\xff"})
    layouts: list[Any] = [None, "copies", "concatenation", ridgeway.Layout("stripes", 1 << 20)]
    for index, layout in enumerate(layouts):
        client.create(f"{root}/v1/train/part-{index}", size=3 << 20, layout=layout, mode=0o640,
                      locations=[(server, 2 * index + copy) for copy in range(2 if layout else 1)],
                      uid=index, gid=100, user_attributes={f"key-{index}": bytes(300 * index)})
    client.create_symlink(f"{root}/v1/first", "train/part-0")
    cluster.run("admin", "split", f"{root}/v1/train", "--fragments", 2)
    client.seal_tree(f"{root}/v1")
    client.clone_tree(f"{root}/v1", f"{root}/v2")
    client.delete(f"{root}/v2/train/part-0")
    link = client.create_symlink(f"{root}/latest", "v1")
    client.update(f"{root}/latest", link_target=f"{root}/v2", if_version=link.version)
    client.create(f"{root}/last-owner", locations=[(server, 99)], shared=True)
    client.delete(f"{root}/last-owner")


def write_objects(cluster: LocalCluster, client: ridgeway.Client, output_directory: Path) -> None:
    """Writes a file of two objects, and two objects that their writers did not publish."""
    store = open_object_store(output_directory)
    file_system = RidgewayFileSystem(cluster.config_path, object_store=store)
    for piece in APPENDED_PIECES:
        with file_system.open(APPENDED_PATH, "ab") as file:
            file.write(piece)
    for is_abandoned in (True, False):
        location, writer = store.create_object()
        StagingEntry(store, client, location)
        writer.write(b"unpublished")
        writer.close()
        if is_abandoned:
            free_abandoned_objects(client, store, min_age_s=0)


def get_seals(client: ridgeway.Client) -> dict[str, int | None]:
    return {path: client.get_seal(path) for server in DATASET_SERVERS
            for path in (f"/dataset-{server}/v1/train", f"/dataset-{server}/v2")}


def read_changes(cluster: LocalCluster, cursor: str) -> list[Any]:
    """Returns the changes after `cursor`, sorted, because the order of the shards is arbitrary.

    Omits the purges of the expired trash, which have no credential.
    """
    lines = cluster.run("changes", "read", "--cursor", cursor).stdout.splitlines()
    return [change for change in map(json.loads, sorted(lines)) if change.get("credential")]


def describe_datasets(cluster: LocalCluster, cursor: str) -> dict[str, Any]:
    """Returns the state that `find` does not print."""
    with ridgeway.Client(cluster.config_path) as client:
        return {"seals": get_seals(client), "cursor": cursor,
                "candidate_count": cluster.run_json("garbage", "status")["candidate_count"],
                "changes": read_changes(cluster, cursor)}
