"""A temporary local cluster, and the measurements that all sections use."""

import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

# The rows of a table. The first one is the header.
Rows = Iterator[list[str]]


class CommandCost(NamedTuple):
    elapsed_s: float
    peak_resident_mib: float


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"

    def run_command(self, *arguments: object) -> CommandCost:
        """Runs `ridgeway`, and discards its standard output."""
        command = ["ridgeway", "--config", str(self.config_path), *map(str, arguments)]
        with tempfile.NamedTemporaryFile("r") as usage_file:
            # The rusage of a direct child would include this process's peak memory.
            start_s = time.perf_counter()
            result = subprocess.run(["time", "-f", "%M", "-o", usage_file.name, *command],
                                    stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            elapsed_s = time.perf_counter() - start_s
            if result.returncode != 0:
                raise RuntimeError(f"{' '.join(command)} failed: {result.stderr}")
            return CommandCost(elapsed_s, int(usage_file.read()) / 1024)

    def read_json(self, program: str, *arguments: object) -> Any:
        command = [program, "--config", str(self.config_path), "--json", *map(str, arguments)]
        return json.loads(subprocess.check_output(command))

    def read_server_cpu_s(self) -> float:
        nodes = self.read_json("ridgeway", "status")["nodes"]
        files = (file for node in nodes for file in Path(f"/proc/{node['pid']}").glob(
            "task/*/schedstat"))
        return sum(int(file.read_text().split()[0]) for file in files) / 1e9


@contextlib.contextmanager
def start_cluster(node_count: int, base_port: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="ridgeway-features-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.run_command("cluster", "start", "--directory", cluster.directory,
                                "--nodes", node_count, "--base-port", base_port)
            yield cluster
        finally:
            if os.path.exists(cluster.config_path):
                cluster.run_command("cluster", "stop", "--directory", cluster.directory)


def measure_seconds(call: Callable[..., object], *arguments: object) -> float:
    start_s = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - start_s


def measure_median_ms(call: Callable[[int], object], call_count: int) -> float:
    """Passes each call its index."""
    return 1e3 * statistics.median(measure_seconds(call, index) for index in range(call_count))


def check_count(subject: str, count: int, expected_count: int) -> None:
    if count != expected_count:
        raise RuntimeError(f"{subject} has {count} entries, expected {expected_count}")
