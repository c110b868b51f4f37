#!/usr/bin/env python3
"""Writes a checkpoint from several processes, and commits it with one atomic rename.

Readers see either no step directory or a complete one, even if a writer crashes. With the garbage
queue enabled, no object leaks: each file is created before its data is written, and the staging
directory of a failed attempt is removed by that attempt or by the next one, after its writers have
ended. If writers can outlive an attempt, as on other hosts, the queue's delay must outlast them.
"""

import argparse
import contextlib
import multiprocessing
import os
import random
import threading
import uuid
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Optional

import ridgeway

SERVER_COUNT = 900
FILE_SIZE_BYTES = 64 << 20


def allocate_locations() -> list[tuple[int, int]]:
    return [(server, random.getrandbits(64)) for server in random.sample(range(SERVER_COUNT), 3)]


def store_data(storage_directory: Path, locations: list[ridgeway.Location]) -> None:
    """Stands for writing a file's data to its storage servers."""
    for server, object_id in locations:
        (storage_directory / str(server)).mkdir(parents=True, exist_ok=True)
        (storage_directory / str(server) / str(object_id)).touch()


def exit_with_parent() -> None:
    """A writer that went on could store data after the collector has freed its locations."""
    def wait_and_exit() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    threading.Thread(target=wait_and_exit, daemon=True).start()


def write_rank(client: ridgeway.Client, directory: str, rank: int, file_count: int,
               storage_directory: Optional[Path]) -> None:
    files = [(f"{directory}/rank-{rank:05}-part-{index:06}", FILE_SIZE_BYTES, allocate_locations())
             for index in range(file_count)]
    for result in client.create_many(files):
        if isinstance(result, OSError):
            raise result
        if storage_directory:
            store_data(storage_directory, result.locations)


def remove_attempts(client: ridgeway.Client, attempts_directory: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        client.remove_tree(attempts_directory, permanent=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="the checkpoint to create, such as /runs/a/step-100")
    parser.add_argument("--config", help="client.toml; default: $RIDGEWAY_CONFIG")
    parser.add_argument("--ranks", type=int, default=4, help="the number of writer processes")
    parser.add_argument("--files-per-rank", type=int, default=1000)
    parser.add_argument("--storage-directory", type=Path,
                        help="gets an empty file SERVER/OBJECT for each location")
    arguments = parser.parse_args()

    client = ridgeway.Client(arguments.config)
    attempts_directory = f"{arguments.directory.rstrip('/')}.attempts"
    # The unique name keeps the writers of an earlier attempt out of this one.
    staging_directory = f"{attempts_directory}/{uuid.uuid4().hex}"
    remove_attempts(client, attempts_directory)
    try:
        client.mkdir(staging_directory, parents=True)
        # Unlike multiprocessing.Pool, the executor fails if a writer is killed.
        with ProcessPoolExecutor(arguments.ranks, initializer=exit_with_parent) as executor:
            writers = [executor.submit(write_rank, client, staging_directory, rank,
                                       arguments.files_per_rank, arguments.storage_directory)
                       for rank in range(arguments.ranks)]
            for writer in writers:
                writer.result()
        client.rename(staging_directory, arguments.directory)
    finally:
        remove_attempts(client, attempts_directory)

    usage = client.get_disk_usage(arguments.directory)
    print(f"committed {usage.file_count} files, {usage.size_bytes} bytes")


if __name__ == "__main__":
    main()
