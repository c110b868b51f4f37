"""The commands that handle a whole tree, at two sizes, to show how time and memory grow."""

from collections.abc import Callable
from pathlib import Path

import ridgeway

from .cluster import Cluster, CommandCost, Rows, check_count

# Each maps the index of a file to its directory, and gives the entries that one file accounts for.
LAYOUTS: dict[str, tuple[Callable[[int], str], int]] = {
    "250,000 files a subtree": (lambda index: f"{index // 250_000}/{index // 500}", 1),
    "One file a directory": (lambda index: f"{index // 1000}/{index}", 2),
}
SMALL_INPUT_DIVISOR = 4


def write_input(file: Path, get_directory: Callable[[int], str], file_count: int) -> None:
    with file.open("w") as output:
        for index in range(file_count):
            locations = ", ".join(
                f'{{"server": {(index + copy) % 900}, "object": {index * 0x9E3779B97F % 2**48}}}'
                for copy in range(3))
            output.write(f'{{"path": "/tree/{get_directory(index)}/part-{index:010}.parquet", '
                         f'"size": {index}, "locations": [{locations}]}}\n')


def time_tree(cluster: Cluster, input_file: Path, file_count: int) -> dict[str, CommandCost]:
    run = cluster.run_command
    backup_file = input_file.with_suffix(".backup")
    backup_file.unlink(missing_ok=True)
    costs = {
        "import": run("import", input_file),
        "export": run("export", "/tree"),
        "find": run("find", "/tree"),
        "du": run("du", "/tree"),
        "backup": run("backup", backup_file),
        "mv": run("mv", "/tree", "/renamed"),
        "rm -r": run("rm", "-r", "/renamed"),
        "restore": run("restore", backup_file),
    }
    client = ridgeway.Client(cluster.config_path)
    check_count("the restored tree", client.get_disk_usage("/tree").file_count, file_count)
    client.remove_tree("/tree")
    run("trash", "purge")
    return costs


def time_transfers(cluster: Cluster, entry_count: int) -> Rows:
    input_file = cluster.directory.parent / "input.jsonl"
    has_header = False
    for title, (get_directory, entries_per_file) in LAYOUTS.items():
        for count in (entry_count // SMALL_INPUT_DIVISOR, entry_count):
            write_input(input_file, get_directory, count // entries_per_file)
            costs = time_tree(cluster, input_file, count // entries_per_file)
            if not has_header:
                yield ["Layout", "Entries", *(f"`{command}`" for command in costs)]
                has_header = True
            yield [title, f"{count:,}", *(
                f"{cost.elapsed_s:.2f} s, {cost.peak_resident_mib:.0f} MiB"
                for cost in costs.values())]
