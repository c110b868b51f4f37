"""Writes at a constant entry count to a local cluster, and prints each node's use of resources.

Each round creates a directory of files, updates and renames some of them, renames the directory,
removes the oldest one, and collects the garbage. The output is CSV, with the maximum over the nodes
and over the samples of each minute.
"""

from __future__ import annotations

import argparse
import os
import random
import time
from pathlib import Path
from typing import Sequence

import ridgeway

DIRECTORY_FILE_COUNT = 1000
UPDATE_COUNT = 100
RENAME_COUNT = 10
ROUNDS_PER_CLIENT = 5
SAMPLE_INTERVAL_S = 1
OUTPUT_INTERVAL_S = 60
MIB = 1 << 20


def generate_locations() -> list[tuple[int, int]]:
    return [(server, random.getrandbits(48)) for server in random.sample(range(900), 3)]


def raise_first_error(results: Sequence[object]) -> None:
    for result in results:
        if isinstance(result, Exception):
            raise result


def add_directory(client: ridgeway.Client, path: str) -> int:
    """Returns the number of writes."""
    staging_path = path + ".tmp"
    client.mkdir(staging_path, parents=True)
    files = [f"{staging_path}/{random.getrandbits(96):024x}" for _ in range(DIRECTORY_FILE_COUNT)]
    raise_first_error(client.create_many((file, 1, generate_locations()) for file in files))
    raise_first_error(client.update_many(
        (file, {"locations": generate_locations()}) for file in files[:UPDATE_COUNT]))
    for file in files[:RENAME_COUNT]:
        client.rename(file, file + ".renamed")
    client.rename(staging_path, path)
    return DIRECTORY_FILE_COUNT + UPDATE_COUNT + RENAME_COUNT + 2


def remove_directory(client: ridgeway.Client, path: str) -> int:
    """Returns the number of writes."""
    if random.random() < 0.25:
        client.remove_tree(path, permanent=True)
        return 1
    raise_first_error(client.delete_many([f"{path}/{entry.name}" for entry in client.list(path)]))
    client.rmdir(path)
    return DIRECTORY_FILE_COUNT + 1


def find_node_processes(cluster_directory: Path) -> list[Path]:
    """Returns the /proc directory of each process that has a file of a node's data open."""
    processes = set()
    for descriptor in Path("/proc").glob("[0-9]*/fd/*"):
        try:
            if Path(os.readlink(descriptor)).is_relative_to(cluster_directory):
                processes.add(descriptor.parent.parent)
        except OSError:
            continue  # The descriptor was closed meanwhile.
    return [process for process in processes if (process / "comm").read_text() == "ridgewayd\n"]


def get_disk_bytes(directory: Path) -> int:
    total_bytes = 0
    for file in directory.iterdir():
        try:
            total_bytes += file.stat().st_blocks * 512
        except FileNotFoundError:
            continue
    return total_bytes


def sample_resources(cluster_directory: Path, processes: list[Path]) -> tuple[int, ...]:
    """Returns the maxima of disk MiB, resident MiB, open files, threads and memory mappings."""
    page_bytes = os.sysconf("SC_PAGE_SIZE")
    return (
        max(get_disk_bytes(data) for data in cluster_directory.glob("*/data")) // MIB,
        max(int((p / "statm").read_text().split()[1]) for p in processes) * page_bytes // MIB,
        max(len(os.listdir(p / "fd")) for p in processes),
        max(len(os.listdir(p / "task")) for p in processes),
        max((p / "maps").read_text().count("\n") for p in processes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="that of `ridgeway cluster start`")
    parser.add_argument("--entries", type=int, default=1_000_000)
    parser.add_argument("--rate", type=float, default=10_000, help="writes a second")
    parser.add_argument("--duration", type=float, default=4500, help="in seconds")
    arguments = parser.parse_args()
    cluster_directory = arguments.directory.resolve()
    processes = find_node_processes(cluster_directory)
    if not processes:
        parser.error(f"no node runs in {cluster_directory}")
    directory_count = max(arguments.entries // DIRECTORY_FILE_COUNT, 1)
    root = f"/steady-writes-{random.getrandbits(32):08x}"

    print("minute,write_count,disk_mib,resident_mib,open_file_count,thread_count,mapping_count")
    start_time = next_sample_time = time.monotonic()
    write_count = round_index = minute = 0
    samples = []
    while (now := time.monotonic()) < start_time + arguments.duration:
        if round_index % ROUNDS_PER_CLIENT == 0:
            client = ridgeway.Client(cluster_directory / "client.toml", timeout=60)
        write_count += add_directory(client, f"{root}/{round_index}")
        if round_index >= directory_count:
            write_count += remove_directory(client, f"{root}/{round_index - directory_count}")
        round_index += 1
        if now >= next_sample_time:
            next_sample_time = now + SAMPLE_INTERVAL_S
            while (batch := client.read_garbage(limit=50_000)).locations:
                client.acknowledge_garbage(batch)
            samples.append(sample_resources(cluster_directory, processes))
        if samples and now >= start_time + (minute + 1) * OUTPUT_INTERVAL_S:
            minute += 1
            print(minute, write_count, *map(max, zip(*samples)), sep=",", flush=True)
            samples.clear()
        time.sleep(max(start_time + write_count / arguments.rate - time.monotonic(), 0))


if __name__ == "__main__":
    main()
