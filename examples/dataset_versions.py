#!/usr/bin/env python3
"""Publishes a dataset, trains on it, makes version 2, removes version 1 and collects the garbage.

Needs `ridgeway garbage enable`, the admin role for the collector, and `ridgeway` on the PATH.
"""

import argparse
import random
import statistics
from pathlib import Path

from collect_garbage import collect_batch, sweep_shared_locations

from ridgeway.fsspec import RidgewayFileSystem

FILE_COUNT = 8
ROWS_PER_FILE = 200


def write_samples(file_system: RidgewayFileSystem, path: str, label_error: float = 0) -> None:
    """Samples y = 3x + 1."""
    inputs = [random.uniform(-1, 1) for _ in range(ROWS_PER_FILE)]
    file_system.write_text(path, "".join(f"{x},{3 * x + 1 + label_error}\n" for x in inputs))


def publish_version(file_system: RidgewayFileSystem, root: str, name: str) -> None:
    file_system.client.seal_tree(f"{root}/{name}")
    file_system.client.create_symlink(f"{root}/latest", name, replace=True)


def train_model(file_system: RidgewayFileSystem, root: str) -> str:
    directory = file_system.client.resolve_path(f"{root}/latest")  # Once, for one version.
    rows = [line.split(",") for path in file_system.ls(directory, detail=False)
            for line in file_system.read_text(path).splitlines()]
    slope, intercept = statistics.linear_regression([float(x) for x, _ in rows],
                                                    [float(y) for _, y in rows])
    return f"{directory}: y = {slope:.2f}x + {intercept:.2f} from {len(rows)} rows"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", help="a new directory for the versions")
    parser.add_argument("--object-store", required=True, type=Path, help="a local directory")
    parser.add_argument("--config", help="client.toml; default: $RIDGEWAY_CONFIG")
    arguments = parser.parse_args()
    root = arguments.root
    file_system = RidgewayFileSystem(arguments.config, object_store=arguments.object_store)
    client = file_system.client

    # The first file of version 1 has wrong labels.
    file_system.mkdir(f"{root}/v1")
    for index in range(FILE_COUNT):
        write_samples(file_system, f"{root}/v1/{index}.csv", label_error=8 * (index == 0))
    publish_version(file_system, root, "v1")
    print(train_model(file_system, root))

    # Version 2 corrects that file, and shares the data of the others.
    file_system.clone_tree(f"{root}/v1", f"{root}/v2")
    write_samples(file_system, f"{root}/v2/0.csv")
    publish_version(file_system, root, "v2")

    client.unseal_tree(f"{root}/v1")
    client.remove_tree(f"{root}/v1", permanent=True)  # In the trash it would keep its data.
    sweep_shared_locations(arguments.config)
    freed_count = 0
    while location_count := collect_batch(client, arguments.object_store):
        freed_count += location_count
    print(f"freed {freed_count} objects")
    print(train_model(file_system, root))


if __name__ == "__main__":
    main()
