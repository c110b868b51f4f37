"""Scans whose root is renamed, removed or replaced after the first entries have arrived."""

import itertools
from typing import Callable, Iterator

import ridgeway

from .client import get_error_name
from .context import Context

# Long names make many more pages than the 16 that a scan fetches ahead.
NAME_PADDING = "x" * 240
FILE_COUNT = 12_000
SUBDIRECTORY_COUNT = 60
CONSUMED_ENTRY_COUNT = 100


def rename_root(client: ridgeway.Client, parent: str) -> None:
    client.rename(f"{parent}/root", f"{parent}/renamed")


def rename_ancestor(client: ridgeway.Client, parent: str) -> None:
    client.rename(parent, f"{parent}-renamed")


def remove_root(client: ridgeway.Client, parent: str) -> None:
    client.remove_tree(f"{parent}/root")


def replace_root_with_directory(client: ridgeway.Client, parent: str) -> None:
    rename_root(client, parent)
    for index in range(SUBDIRECTORY_COUNT):
        client.mkdir(f"{parent}/root/{index}", parents=True)


def replace_root_with_file(client: ridgeway.Client, parent: str) -> None:
    remove_root(client, parent)
    client.create(f"{parent}/root")


ROOT_CHANGES: list[Callable[[ridgeway.Client, str], None]] = [
    rename_root, rename_ancestor, remove_root, replace_root_with_directory, replace_root_with_file]


def create_files(client: ridgeway.Client, root: str, is_nested: bool) -> set[str]:
    directories = ([f"{root}/{index}" for index in range(SUBDIRECTORY_COUNT)] if is_nested
                   else [root])
    for directory in directories:
        client.mkdir(directory, parents=True)
    paths = [f"{directories[index % len(directories)]}/{index}{NAME_PADDING}"
             for index in range(FILE_COUNT)]
    for result in client.create_many(paths):
        if isinstance(result, OSError):
            raise result
    return set(paths)


def start_scan(client: ridgeway.Client, method: str, root: str) -> Iterator[str]:
    if method == "list":
        return (f"{root}/{entry.name}" for entry in client.list(root))
    return (str(path) for path, _ in client.walk(root))


def record_root_changes(context: Context) -> None:
    writer, reader = (ridgeway.Client(context.cluster.config) for _ in range(2))
    for method, is_split, change_root in itertools.product(("list", "walk"), (False, True),
                                                           ROOT_CHANGES):
        parent = f"/root-changes/{method}-{is_split}-{change_root.__name__}"
        root = f"{parent}/root"
        expected_paths = create_files(writer, root, is_nested=method == "walk")
        if is_split:
            context.cluster.run_command("admin", "split", root, "--fragments", 4)
        with context.record_interval("scan_with_root_change", root) as operation:
            scan = start_scan(reader, method, root)
            paths = set(itertools.islice(scan, CONSUMED_ENTRY_COUNT))
            change_root(writer, parent)
            try:
                paths.update(scan)
            except OSError as error:
                operation.result = get_error_name(error)
            operation.details["missing_count"] = len(expected_paths - paths)
        writer.remove_tree("/root-changes")
