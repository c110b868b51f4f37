"""Consistent cuts: `backup`, `restore` and `admin check`."""

from __future__ import annotations

import contextlib
import json
import random
import stat
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ridgeway
from local_cluster import LocalCluster, get_program_path, run_program

ClusterFactory = Callable[..., LocalCluster]

PARENTS = ["/first", "/second", "/third"]
RENAMED_FILE_COUNT = 12
CHILD_COUNT = 20


def import_records(cluster: LocalCluster, records: list[dict[str, object]]) -> None:
    cluster.run("import", "-", stdin="".join(json.dumps(each) + "\n" for each in records).encode())


def create_renamed_entries(cluster: LocalCluster) -> list[str]:
    """Creates uniquely named entries in parents on different shards. Returns those to rename."""
    files = [f"/first/file-{index}" for index in range(RENAMED_FILE_COUNT)]
    directories = ["/first/plain", "/first/delegated", "/first/fragmented"]
    children = [f"{directory}/{Path(directory).name}-{index}"
                for directory in directories for index in range(CHILD_COUNT)]
    # These make the walk of each parent take many pages.
    static_files = [f"{parent}/static-{parent[1:]}-{index}"
                    for parent in PARENTS for index in range(3000)]
    import_records(cluster, [{"path": path} for path in files + children + static_files])
    cluster.run("admin", "migrate", "/second", "--to", 2)
    cluster.run("admin", "split", "/third", "--fragments", 3)
    cluster.run("admin", "migrate", "/first/delegated", "--to", 3)
    cluster.run("admin", "split", "/first/fragmented", "--fragments", 3)
    return files + directories


@contextlib.contextmanager
def run_renames_and_migrations(cluster: LocalCluster, paths: list[str]) -> Iterator[None]:
    is_stopping = threading.Event()
    client = ridgeway.Client(cluster.config_path, timeout=60)

    def rename_repeatedly(path: str) -> int:
        generator = random.Random(path)
        rename_count = 0
        while not is_stopping.wait(0.002):
            destination = f"{generator.choice(PARENTS)}/{Path(path).name}"
            if destination != path:
                client.rename(path, destination)
                path = destination
                rename_count += 1
        return rename_count

    def migrate_repeatedly() -> int:
        migration_count = 0
        while not is_stopping.wait(0.02):
            cluster.run("admin", "migrate", "/second", "--to", migration_count % 3 + 1)
            migration_count += 1
        return migration_count

    with ThreadPoolExecutor(len(paths) + 1) as executor:
        futures = [executor.submit(rename_repeatedly, path) for path in paths]
        futures.append(executor.submit(migrate_repeatedly))
        try:
            yield
        finally:
            is_stopping.set()
        assert all(future.result() > 0 for future in futures)


def get_sorted_names(cluster: LocalCluster) -> list[str]:
    return sorted(Path(path).name for path in cluster.export_entries())


def test_cuts_under_renames_and_migrations_are_consistent(create_cluster: ClusterFactory,
                                                          tmp_path: Path) -> None:
    source = create_cluster()
    renamed_paths = create_renamed_entries(source)
    expected_names = get_sorted_names(source)
    backup_paths = [tmp_path / f"backup-{index}" for index in range(8)]
    with run_renames_and_migrations(source, renamed_paths):
        for backup_path in backup_paths:
            assert source.run_json("backup", backup_path)["entry_count"] == len(expected_names)
            report = source.run_json("admin", "check")
            assert (report["ok"], report["entry_count"]) == (True, len(expected_names))
    source.stop()

    destination = create_cluster(node_count=1)
    for backup_path in backup_paths:
        destination.run("restore", backup_path)
        assert get_sorted_names(destination) == expected_names
        for parent in PARENTS:
            destination.run("rm", "-r", parent)


def test_restore_reproduces_names_and_attributes(create_cluster: ClusterFactory,
                                                 tmp_path: Path) -> None:
    source = create_cluster()
    locations = [{"server": 2**32 - 1, "object": 2**64 - 1 - index} for index in range(1024)]
    import_records(source, [
        {"path": "/data", "type": "directory", "mtime_ns": -5},
        {"path": "/data/empty", "type": "directory", "mtime_ns": 7},
        {"path": "/data/line\nfeed \udcff", "size": 2**64 - 1, "locations": locations},
        {"path": "/data/" + "n" * 255, "mtime_ns": 2**63 - 1},
        {"path": "/deep" * 400 + "/file"},
        *({"path": f"/data/{index % 50}/{index}", "size": index} for index in range(30000))])
    source.run("admin", "split", "/data", "--fragments", 5)
    source.run("admin", "split", "/", "--fragments", 2)
    backup_path = tmp_path / "backup"
    source.run("backup", backup_path)
    assert list(tmp_path.iterdir()) == [backup_path]
    assert stat.S_IMODE(backup_path.stat().st_mode) == 0o600

    destination = create_cluster(node_count=4)
    destination.run("restore", backup_path)
    assert destination.export_entries() == source.export_entries()

    assert "pass --merge" in destination.run("restore", backup_path, expected_status=1).stderr
    destination.run("rm", "-r", "/data/7")
    destination.run("restore", backup_path, "--merge")
    assert destination.export_entries() == source.export_entries()


def test_restore_of_a_truncated_backup_creates_nothing(create_cluster: ClusterFactory,
                                                       tmp_path: Path) -> None:
    cluster = create_cluster(node_count=1)
    import_records(cluster, [{"path": f"/data/{index}"} for index in range(100000)])
    backup_path = tmp_path / "backup"
    cluster.run("backup", backup_path)
    cluster.run("rm", "-r", "/data")
    assert "100000 files" in run_program("ridgeway", "restore", backup_path, "--verify-only").stdout

    backup_path.write_bytes(backup_path.read_bytes()[:-1])
    assert "truncated" in cluster.run("restore", backup_path, expected_status=1).stderr
    assert cluster.export_entries() == {}


def test_cuts_need_only_a_majority(create_cluster: ClusterFactory, tmp_path: Path) -> None:
    cluster = create_cluster()
    create_renamed_entries(cluster)
    entry_count = len(cluster.export_entries())
    stopped_node = next(node["id"] for node in cluster.get_status()["nodes"]
                        if node["pid"] == cluster.get_node_pid(2))
    cluster.stop_nodes(2)
    report = cluster.run_json("admin", "check")
    assert report["ok"]
    assert [replica["node"] for replica in report["unchecked_replicas"]] == (
        [stopped_node] * report["shard_count"])
    backup_path = tmp_path / "backup"
    assert cluster.run_json("backup", backup_path)["entry_count"] == entry_count

    contents = backup_path.read_bytes()
    cluster.stop_nodes(3)
    for command in (["admin", "check"], ["backup", str(backup_path)]):
        error = cluster.run(*command, "--timeout", 2, expected_status=1).stderr
        assert "unavailable: cannot pin a consistent cut" in error
    assert list(tmp_path.iterdir()) == [backup_path]
    assert backup_path.read_bytes() == contents


def test_restore_creates_paths_that_a_rename_made_too_long(create_cluster: ClusterFactory,
                                                           tmp_path: Path) -> None:
    source = create_cluster(node_count=1)
    client = ridgeway.Client(source.config_path)
    nested_names = ("/" + "n" * 250) * 15
    for root in ("/a", "/b", "/c"):
        client.mkdir(root + nested_names, parents=True)
    client.create(f"/c{nested_names}/file", size=7)
    client.rename("/c", f"/b{nested_names}/c")
    client.rename("/b", f"/a{nested_names}/b")
    expected_sizes = {path: entry.size for path, entry in client.walk("/")}
    longest_path = max(expected_sizes, key=len)
    assert len(longest_path) > 11_000
    source.run("backup", tmp_path / "backup")

    destination = create_cluster(node_count=1)
    destination.run("restore", tmp_path / "backup")
    destination.run("restore", tmp_path / "backup", "--merge")
    client = ridgeway.Client(destination.config_path)
    assert {path: entry.size for path, entry in client.walk("/")} == expected_sizes
    assert "name_too_long" in destination.run("mkdir", longest_path + "2", expected_status=1).stderr


def test_killed_backups_block_no_later_one(create_cluster: ClusterFactory, tmp_path: Path) -> None:
    cluster = create_cluster()
    import_records(cluster, [{"path": f"/{index % 100}/{random.getrandbits(128):x}"}
                             for index in range(600_000)])

    def count_written_bytes(pid: int) -> int:
        return int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])

    for _ in range(5):
        with subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                               "backup", tmp_path / "backup"]) as process:
            while process.poll() is None and count_written_bytes(process.pid) < 500_000:
                time.sleep(0.002)
            process.kill()
        assert process.returncode <= 0
    assert cluster.run_json("backup", tmp_path / "backup")["file_count"] == 600_000
    assert cluster.run_json("admin", "check")["unchecked_replicas"] == []
    assert [path.name for path in tmp_path.iterdir()] == ["backup"]
