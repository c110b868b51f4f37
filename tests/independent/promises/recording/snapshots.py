"""Listings by part, the commands that read a snapshot, and backups in parts."""

import json
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Iterator, Optional

import ridgeway

from ..checking.ordering import TREE_ROOT
from ..checking.scans import FLAT_ROOT
from ..history import ATTRIBUTE_NAMES, Entry, load_operations
from .change_feed import save_cursor
from .client import RecordingClient, convert_entry
from .cluster import Cluster, run_program
from .context import Context
from .flat_workloads import FLAT_DIRECTORIES
from .load import LOAD_ROOT_PREFIX

SNAPSHOT_ROOTS = (FLAT_ROOT, TREE_ROOT.rstrip("/"))
PART_COUNT = 3
FIRST_BACKUP_INTERVAL_S = 2.0  # Grows with each backup, to bound their number in a long run.
RESTORE_SHARE_COUNT = 2


def generate_pages(clients: list[RecordingClient], path: str, prefix: Optional[str],
                   part_sizes: list[int]) -> Iterator[tuple[str, Any]]:
    """Yields all parts in turn, and counts them in `part_sizes`. Any client reads any page."""
    for index in range(PART_COUNT):
        cursor = None
        while True:
            entries, cursor = random.choice(clients).client.list_page(
                path, cursor, random.choice((7, 100, 1000)), (index, PART_COUNT), prefix)
            part_sizes[index] += len(entries)
            yield from ((f"{path}/{entry.name}", entry) for entry in entries)
            if cursor is None:
                break


def run_part_lister(context: Context) -> None:
    clients = [context.open_client("scan") for _ in range(3)]
    for _ in context.generate_ticks(0.5):
        path, prefix = random.choice(FLAT_DIRECTORIES), random.choice((None, None, "1-"))
        part_sizes = [0] * PART_COUNT
        clients[0].record_scan("list_parts", path, {"prefix": prefix, "part_sizes": part_sizes},
                               partial(generate_pages, clients, path, prefix, part_sizes))


def parse_entry(record: dict[str, Any]) -> tuple[str, Entry]:
    return record["path"], Entry(
        record.get("id", 0), record["type"], record.get("size", 0), record["mtime_ns"],
        record.get("version", 0),
        [[each["server"], each["object"]] for each in record.get("locations", ())],
        {name: record[name] for name in ATTRIBUTE_NAMES if name in record} or None)


def run_exporter(context: Context) -> None:
    for tick in context.generate_ticks(1.3):
        command, root = random.choice(("export", "find")), SNAPSHOT_ROOTS[tick % 2]
        with context.record_interval("export", root, details={"command": command}) as operation:
            output = run_program("ridgeway", "--config", context.cluster.config, command, root,
                                 "--timeout", 5)
            operation.returned_ns = time.monotonic_ns()
            records = (json.loads(output) if command == "find"
                       else map(json.loads, output.splitlines()))
            # An export has a line for `root` if that has attributes.
            operation.entries = [parse_entry(record) for record in records
                                 if record["path"] != root]


def write_backup(context: Context, name: str, feed_root: str) -> bool:
    """A second process joins, and is killed at some time. Starts a reader of `feed_root`."""
    directory = context.directory / name
    directory.mkdir(mode=0o700)
    with (subprocess.Popen(["ridgeway", "--config", context.cluster.config, "backup", "--join",
                            directory], stdout=subprocess.DEVNULL,
                           stderr=subprocess.DEVNULL) as joined_process,
          context.record_interval("backup_in_parts", feed_root, client=name) as operation):
        try:
            report = context.cluster.run_command("backup", "--parts", directory, "--threads", 1,
                                                 "--timeout", 10)
        finally:
            joined_process.kill()
    if operation.result == "ok":
        save_cursor(context, name, feed_root, report["change_cursor"])
    else:
        shutil.rmtree(directory)
    return operation.result == "ok"


def run_backups_in_parts(context: Context) -> None:
    backup_count, next_time = 0, time.monotonic() + FIRST_BACKUP_INTERVAL_S
    for _ in context.generate_ticks(0.5):
        if time.monotonic() >= next_time and write_backup(
                context, f"backup-{backup_count}", SNAPSHOT_ROOTS[backup_count % 2]):
            backup_count += 1
            next_time = time.monotonic() + FIRST_BACKUP_INTERVAL_S * 2**backup_count


def walk_without_load(client: ridgeway.Client, root: str = "/") -> list[tuple[str, Entry]]:
    return [(path, convert_entry(entry)) for path, entry in client.walk(root)
            if LOAD_ROOT_PREFIX not in path]


def restore_in_steps(cluster: Cluster, backup: Path) -> None:
    run_step = partial(cluster.run_command, "restore", backup, "--accept-freed-data", "--step")
    run_step("prepare")
    with ThreadPoolExecutor(RESTORE_SHARE_COUNT) as executor:
        list(executor.map(run_step, (f"{index}/{RESTORE_SHARE_COUNT}"
                                     for index in range(RESTORE_SHARE_COUNT))))
    run_step("finish")


def record_restored_backups(context: Context) -> None:
    """Restores each backup into a new cluster, and records it again with those entries.

    The last backup followed all writes.
    """
    backups = [each for each in load_operations(context.writer.path, "backup_in_parts")
               if each.result == "ok"]
    for index, backup in enumerate(backups):
        directory = context.directory / backup.client
        with Cluster(context.directory / "restored-cluster", 1) as cluster:
            cluster.wait_until_settled()
            if index % 2 or backup is backups[-1]:
                restore_in_steps(cluster, directory)
            else:
                cluster.run_command("restore", directory, "--accept-freed-data")
            backup.entries = [(path, entry._replace(id=0, version=0)) for path, entry
                              in walk_without_load(ridgeway.Client(cluster.config, timeout=45.0))]
        backup.kind = "restored_walk" if backup is backups[-1] else "backup"
        context.writer.append(backup)
        shutil.rmtree(cluster.directory)
        shutil.rmtree(directory)
