#!/usr/bin/env python3
"""Frees the data of deleted files. Needs `ridgeway garbage enable` and the admin role.

Run any number of collectors, and kill them at any time: a batch that is not acknowledged is
delivered again. Here, the files STORAGE_DIRECTORY/SERVER/OBJECT stand for the storage servers.
STORAGE_DIRECTORY may also be the directory of the fsspec file system's object store.
The data of clones also needs the sweep, which this runs if `ridgeway` is on the PATH.
"""

from __future__ import annotations

import argparse
import logging
import subprocess
import time
from pathlib import Path

import ridgeway

BATCH_SIZE = 50_000
POLL_INTERVAL_S = 1.0
STAGING_INTERVAL_S = 600


def collect_batch(client: ridgeway.Client, storage_directory: Path) -> int:
    """Frees one batch, and returns the number of its locations."""
    batch = client.read_garbage(limit=BATCH_SIZE)
    for server, object_id in batch.locations:
        for path in (storage_directory / f"{server}/{object_id}",
                     storage_directory / f"{server}/{object_id % 4096:03x}/{object_id}"):
            if path.is_file():
                path.unlink(missing_ok=True)  # Another collector may have freed the object already.
    client.acknowledge_garbage(batch)
    return len(batch.locations)


def sweep_shared_locations(config_path: str | None) -> None:
    """Queues the locations that the last of their shared files has released."""
    subprocess.run(["ridgeway", *(["--config", config_path] if config_path else []), "garbage",
                    "sweep"], check=True, stdout=subprocess.DEVNULL)


def collect_staged_objects(client: ridgeway.Client, storage_directory: Path, age_s: float) -> None:
    """Frees the objects of the mounts and fsspec writers that were killed. Needs fsspec."""
    from ridgeway.object_store import FsspecObjectStore
    from ridgeway.staging import free_abandoned_objects

    if servers := [int(path.parent.name) for path in storage_directory.glob("[0-9]*/.staging")]:
        free_abandoned_objects(client, FsspecObjectStore(storage_directory, servers), age_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("storage_directory", type=Path)
    parser.add_argument("--config", help="client.toml; default: $RIDGEWAY_CONFIG")
    parser.add_argument("--exit-when-empty", action="store_true")
    parser.add_argument("--sweep-interval", type=float, default=3600, metavar="SECONDS",
                        help="one collector of a cluster is enough to sweep; 0 for never")
    parser.add_argument("--abandon-after", type=float, metavar="SECONDS",
                        help="also free the unpublished objects that are idle for this long")
    arguments = parser.parse_args()
    if not arguments.storage_directory.is_dir():
        parser.error(f"{arguments.storage_directory} is not a directory")

    client = ridgeway.Client(arguments.config)
    freed_count = 0
    next_sweep_time = next_staging_time = time.monotonic()
    while True:
        if arguments.abandon_after is not None and time.monotonic() >= next_staging_time:
            try:
                collect_staged_objects(client, arguments.storage_directory, arguments.abandon_after)
            except OSError as error:
                logging.warning("staged objects wait for the next pass: %s", error)
            next_staging_time = time.monotonic() + STAGING_INTERVAL_S
        if arguments.sweep_interval > 0 and time.monotonic() >= next_sweep_time:
            try:
                sweep_shared_locations(arguments.config)
            except (OSError, subprocess.CalledProcessError) as error:
                logging.warning("shared locations wait for the next sweep: %s", error)
            next_sweep_time = time.monotonic() + arguments.sweep_interval
        try:
            location_count = collect_batch(client, arguments.storage_directory)
        except (ridgeway.UnavailableError, ridgeway.OutcomeUnknownError) as error:
            logging.warning("retrying after: %s", error)
            time.sleep(POLL_INTERVAL_S)
            continue
        freed_count += location_count
        if location_count == 0 and arguments.exit_when_empty:
            break
        if location_count == 0:
            time.sleep(POLL_INTERVAL_S)
    print(f"freed {freed_count} objects")


if __name__ == "__main__":
    main()
