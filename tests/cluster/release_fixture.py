"""Writes the stored data of this release to tests/fixtures/VERSION, and unpacks such a directory.

Stored data does not depend on the credentials, so a test issues new ones. The only keys in a
fixture are the ticket keys of its discarded cluster.
"""

from __future__ import annotations

import json
import random
import shutil
import tarfile
import tempfile
from pathlib import Path
from typing import Any

import ridgeway

from local_cluster import REPOSITORY_ROOT, VERSION, LocalCluster, wait_until
from release_fixture_datasets import (DATASET_SERVERS, DATASETS_NAME, PARTS_NAME,
                                      describe_datasets, write_dataset, write_objects)

FIXTURES_DIRECTORY = REPOSITORY_ROOT / "tests" / "fixtures"
ARCHIVE_NAME = "data.tar.xz"
BACKUP_NAME = "namespace.backup"
EXPECTED_NAME = "expected.jsonl"
# The trash, the quotas and the garbage queue, which the first two fixtures do not have.
LIFECYCLE_NAME = "lifecycle.json"

NODE_COUNT = 3
# The stored cluster maps name these ports, which no other test uses.
BASE_PORT = 16000
MAX_FIXTURE_BYTES = 3_000_000
GARBAGE_DELAY_S = 86400
BOUNDARY_PATHS = ["/split", "/migrated", "/renamed/boundary"]
LARGEST_LOCATIONS = [(2**32 - 1, 2**64 - 1)] * 1024
# Log entries are compressed one by one, so only these fill a log.
INCOMPRESSIBLE_LOCATIONS = [(index, random.Random(index).getrandbits(64)) for index in range(1024)]


def describe_cluster(cluster: LocalCluster) -> list[Any]:
    """Returns everything that must survive an upgrade: the identities, routes and entries."""
    status = cluster.get_status()
    summary = {"cluster_id": status["cluster_id"],
               "node_ids": [node["id"] for node in status["nodes"]],
               "balancer_enabled": status["balancer_enabled"],
               "fragment_shards": {path: cluster.run_json("route", path)["fragment_shards"]
                                   for path in BOUNDARY_PATHS}}
    return [summary, *sorted(cluster.run_json("find", "/"), key=lambda entry: entry["path"])]


def describe_lifecycle(cluster: LocalCluster) -> dict[str, Any]:
    """Returns the trash with its entries, the quota of /split, and the garbage queue."""
    quota = wait_until(
        lambda: (usage := cluster.run_json("quota", "get", "/split"))["is_exact"] and usage,
        "the usage of /split is exact")
    trees = [json.loads(line) for line in cluster.run("trash", "ls", "--json").stdout.splitlines()]
    for tree in trees:
        tree["entries"] = sorted(cluster.run_json("find", tree["trash_path"]),
                                 key=lambda entry: entry["path"])
    garbage = cluster.run_json("garbage", "status")
    return {"quota": quota, "trash": trees,
            "garbage": {name: garbage[name] for name in ("enabled", "delay_s", "location_count")}}


def read_expected_description(fixture_directory: Path) -> list[Any]:
    with (fixture_directory / EXPECTED_NAME).open() as file:
        return [json.loads(line) for line in file]


def replace_data(cluster: LocalCluster, fixture_directory: Path) -> None:
    """Gives the stopped nodes of `cluster` the data directories of the fixture."""
    for number in cluster.get_node_numbers():
        shutil.rmtree(cluster.get_node_directory(number) / "data")
    with tarfile.open(fixture_directory / ARCHIVE_NAME) as archive:
        archive.extractall(cluster.directory)
    for number in cluster.get_node_numbers():
        cluster.run("--config", cluster.get_node_directory(number) / "node.toml", "--accept-copy",
                    program="ridgewayd")


def create_entries(cluster: LocalCluster, client: ridgeway.Client) -> None:
    for directory in ("/plain/empty", "/split", "/migrated/deep", "/original/boundary"):
        client.mkdir(directory, parents=True)
    for directory in ("/plain", "/split", "/migrated/deep", "/original/boundary"):
        for index in range(40):
            client.create(f"{directory}/part-{index:05}", size=index << 20,
                          locations=[(index + copy, index << 32) for copy in range(index % 4)])
    client.create(b"/plain/\xff\n\xc3\xa9", size=2**64 - 1, mtime_ns=-1)
    client.create("/plain/" + "n" * 255, locations=LARGEST_LOCATIONS)
    client.create("/split/unfinished.tmp")  # The name hash ignores this suffix.
    cluster.run("admin", "split", "/split", "--fragments", 4)
    cluster.run("admin", "migrate", "/migrated", "--to", 2)
    cluster.run("admin", "migrate", "/original/boundary", "--to", 3)


def has_snapshot(cluster: LocalCluster, node_number: int, shard: int) -> bool:
    return (cluster.get_node_directory(node_number) / "data" / f"snapshot-{shard}").exists()


def force_snapshots(cluster: LocalCluster, client: ridgeway.Client) -> None:
    """Fills the logs of the first three shards until every replica has written a snapshot."""
    for shard, directory in enumerate(["/plain", "/migrated", "/original/boundary"], 1):
        path = f"{directory}/updated"
        client.create(path)
        while not all(has_snapshot(cluster, number, shard)
                      for number in cluster.get_node_numbers()):
            client.update(path, locations=INCOMPRESSIBLE_LOCATIONS)
        client.update(path, locations=[(1, 2)])


def replace_nodes(cluster: LocalCluster) -> range:
    """Returns the numbers of the new nodes, which have the snapshots without the long logs."""
    old_numbers = cluster.get_node_numbers()
    cluster.node_count += NODE_COUNT
    cluster.run("cluster", "add", "--directory", cluster.directory, "--nodes", NODE_COUNT)
    cluster.run("admin", "drain", *old_numbers)
    wait_until(lambda: min(cluster.get_status()["controller"]["replicas"]) > NODE_COUNT,
               "the controller leaves the drained nodes")
    cluster.run("admin", "remove", *old_numbers)
    cluster.stop_nodes(*old_numbers)
    cluster.run("status", "--wait")
    return cluster.get_node_numbers()[NODE_COUNT:]


def write_log_tail(cluster: LocalCluster, client: ridgeway.Client) -> None:
    """Logs each kind of write and of transaction after the snapshots."""
    client.create("/split/tail", size=1, locations=[(7, 8)])
    client.update("/plain/part-00001", size=2,
                  if_version=client.lookup("/plain/part-00001").version)
    client.delete("/plain/part-00002")
    client.rename("/plain/part-00003", "/plain/part-00004", replace=True)
    client.rename("/plain/part-00005", "/migrated/across-shards")
    client.rename("/original", "/renamed")
    client.mkdir("/removed/merged/empty", parents=True)
    cluster.run("admin", "split", "/removed/merged", "--fragments", 2)
    cluster.run("admin", "merge", "/removed/merged")
    client.rmdir("/removed/merged/empty")
    client.remove_tree("/removed")
    cluster.run("admin", "migrate", "/migrated", "--to", 5)


def write_lifecycle_state(cluster: LocalCluster, client: ridgeway.Client, server: int) -> None:
    """Trashes a split tree, queues one location of the storage server `server`, sets a quota."""
    # The files of create_entries share their locations.
    cluster.run("garbage", "enable", "--delay", GARBAGE_DELAY_S + server, "--skip-check")
    client.set_quota("/split", entries=1000 + server)
    directory = f"/trashed-{server}"
    client.mkdir(directory)
    for index in range(8):
        client.create(f"{directory}/part-{index}", size=index, locations=[(server, 2**63 + index)])
    cluster.run("admin", "split", directory, "--fragments", 2)
    client.delete(f"{directory}/part-0")
    client.remove_tree(directory)


def force_packed_segments(cluster: LocalCluster, client: ridgeway.Client,
                          node_numbers: range) -> None:
    while not all(any(cluster.get_node_directory(number).glob("data/log-*.packed-1"))
                  for number in node_numbers):
        client.update("/plain/updated", locations=INCOMPRESSIBLE_LOCATIONS)
    client.update("/plain/updated", locations=LARGEST_LOCATIONS)  # A compressed log entry.


def write_archive(cluster: LocalCluster, node_numbers: range, path: Path) -> None:
    def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return member

    with tarfile.open(path, "w:xz") as archive:
        for index, number in enumerate(node_numbers, 1):
            assert all(has_snapshot(cluster, number, shard) for shard in (1, 2, 3))
            archive.add(cluster.get_node_directory(number) / "data", f"node-{index}/data",
                        filter=remove_owner)


def write_fixture(cluster: LocalCluster, output_directory: Path) -> None:
    cluster.start()
    cluster.run("admin", "balancer", "off")
    cluster.run("changes", "enable")
    with ridgeway.Client(cluster.config_path) as client:
        create_entries(cluster, client)
        write_lifecycle_state(cluster, client, server=101)
        write_dataset(cluster, client, DATASET_SERVERS[0])
        cluster.run("garbage", "disable")  # The updates that fill the logs reuse their locations.
        force_snapshots(cluster, client)
    node_numbers = replace_nodes(cluster)
    with ridgeway.Client(cluster.config_path) as client:
        force_packed_segments(cluster, client, node_numbers)
        cursor = client.get_change_cursor().decode()
        write_log_tail(cluster, client)
        write_lifecycle_state(cluster, client, server=102)
        write_dataset(cluster, client, DATASET_SERVERS[1])
        write_objects(cluster, client, output_directory)
    (output_directory / DATASETS_NAME).write_text(
        json.dumps(describe_datasets(cluster, cursor)) + "\n")
    (output_directory / LIFECYCLE_NAME).write_text(json.dumps(describe_lifecycle(cluster)) + "\n")
    cluster.run("backup", output_directory / BACKUP_NAME)
    cluster.run("backup", "--parts", output_directory / PARTS_NAME)
    (output_directory / EXPECTED_NAME).write_text(
        "".join(json.dumps(item) + "\n" for item in describe_cluster(cluster)))
    cluster.kill_all_nodes()
    write_archive(cluster, node_numbers, output_directory / ARCHIVE_NAME)


def main() -> None:
    output_directory = FIXTURES_DIRECTORY / VERSION
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir()
    with tempfile.TemporaryDirectory(prefix="ridgeway-fixture-") as directory:
        cluster = LocalCluster(Path(directory), NODE_COUNT, BASE_PORT)
        try:
            write_fixture(cluster, output_directory)
        finally:
            cluster.kill_all_nodes()
    size_bytes = sum(path.stat().st_size for path in output_directory.rglob("*"))
    assert size_bytes < MAX_FIXTURE_BYTES, f"the fixture has {size_bytes} bytes"
    print(f"wrote {size_bytes} bytes to {output_directory}")


if __name__ == "__main__":
    main()
