#!/usr/bin/env python3
"""Resolves every file of a dataset in a shuffled order, as the workers of a data loader do."""

from __future__ import annotations

import argparse
import random
import time
from concurrent.futures import ProcessPoolExecutor

import ridgeway

client: ridgeway.Client | None = None


def set_worker_client(parent_client: ridgeway.Client) -> None:
    """Runs once in each worker, so that its route cache lasts for the whole epoch."""
    global client
    client = parent_client


def read_batch(paths: list[str]) -> int:
    """Returns the size of the batch. A real loader would fetch each entry's `locations` here."""
    assert client is not None
    return sum(entry.size for entry in client.lookup_many(paths) if entry)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="the root of the dataset")
    parser.add_argument("--config", help="client.toml; default: $RIDGEWAY_CONFIG")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--batch-size", type=int, default=4096)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    parent_client = ridgeway.Client(arguments.config)
    # The order of a walk is unspecified, so sorting makes the seed decide the epoch.
    paths = sorted(path for path, entry in parent_client.walk(arguments.directory)
                   if entry.type == "file")
    random.Random(arguments.seed).shuffle(paths)
    batches = [paths[offset:offset + arguments.batch_size]
               for offset in range(0, len(paths), arguments.batch_size)]

    start_time = time.monotonic()
    with ProcessPoolExecutor(arguments.workers, initializer=set_worker_client,
                             initargs=(parent_client,)) as executor:
        size_bytes = sum(executor.map(read_batch, batches))
    rate = len(paths) / (time.monotonic() - start_time)
    print(f"resolved {len(paths)} files, {size_bytes} bytes, at {rate:.0f} paths/s")


if __name__ == "__main__":
    main()
