#!/usr/bin/env python3
"""Writes a checkpoint from several processes, and commits it with one atomic rename.

Readers see either no step directory or a complete one, even if a writer crashes.
"""

import argparse
import multiprocessing
import random
import uuid

import ridgeway

SERVER_COUNT = 900
FILE_SIZE_BYTES = 64 << 20


def store_data() -> list[tuple[int, int]]:
    """Stands for writing a file's data to three storage servers. Returns its locations."""
    return [(server, random.getrandbits(48)) for server in random.sample(range(SERVER_COUNT), 3)]


def write_rank(client: ridgeway.Client, directory: str, rank: int, file_count: int) -> None:
    files = [(f"{directory}/rank-{rank:05}-part-{index:06}", FILE_SIZE_BYTES, store_data())
             for index in range(file_count)]
    for result in client.create_many(files):
        if isinstance(result, OSError):
            raise result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="the checkpoint to create, such as /runs/a/step-100")
    parser.add_argument("--config", help="client.toml; default: $RIDGEWAY_CONFIG")
    parser.add_argument("--ranks", type=int, default=4, help="the number of writer processes")
    parser.add_argument("--files-per-rank", type=int, default=1000)
    arguments = parser.parse_args()

    client = ridgeway.Client(arguments.config)
    staging_directory = f"{arguments.directory.rstrip('/')}.{uuid.uuid4().hex}.tmp"
    client.mkdir(staging_directory, parents=True)
    try:
        with multiprocessing.Pool(arguments.ranks) as pool:
            pool.starmap(write_rank, [(client, staging_directory, rank, arguments.files_per_rank)
                                      for rank in range(arguments.ranks)])
        client.rename(staging_directory, arguments.directory)
    except OSError:
        client.remove_tree(staging_directory)
        raise

    usage = client.get_disk_usage(arguments.directory)
    print(f"committed {usage.file_count} files, {usage.size_bytes} bytes")


if __name__ == "__main__":
    main()
