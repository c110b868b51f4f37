"""A local cluster whose nodes are children of this process."""

import http.client
import json
import re
import signal
import subprocess
import time
from collections import defaultdict
from contextlib import closing
from operator import itemgetter
from pathlib import Path
from typing import Any, Callable, Iterable, Sequence

from .network import BASE_GROUP_ID, get_node_port

RECOVERY_TIMEOUT_S = 90


class CommandError(Exception):
    """The `ridgeway` command exited with a status other than 0."""


class ClusterError(Exception):
    """A node exited by itself, or the cluster did not recover."""


def run_program(program: str, *arguments: object) -> str:
    """Runs `program --json` and returns its output."""
    if "--timeout" not in arguments:
        arguments += ("--timeout", RECOVERY_TIMEOUT_S)
    process = subprocess.run([program, "--json", *map(str, arguments)], text=True,
                             capture_output=True, check=False)
    if process.returncode != 0:
        raise CommandError(f"{process.stderr.strip()} {process.stdout.strip()}".strip())
    return process.stdout


def run_command(*arguments: object, program: str = "ridgeway") -> Any:
    return json.loads(run_program(program, *arguments) or "null")


class Cluster:
    """Nodes are named by the N of their directory `node-N`, which outlives a node's id."""

    def __init__(self, directory: Path, node_count: int, options: Sequence[object] = (),
                 program_prefix: str = "") -> None:
        """`options` go to `cluster start`. `program_prefix` selects programs outside PATH."""
        self.directory = directory
        self.config = directory / "client.toml"
        self.nodes = list(range(1, node_count + 1))
        self.program_prefixes = dict.fromkeys(self.nodes, program_prefix)
        self._options = options
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def create_directory(self) -> None:
        program = self.program_prefixes[1] + "ridgeway"
        try:
            run_command("cluster", "start", "--directory", self.directory, *self._options,
                        "--nodes", len(self.nodes), "--base-port", get_node_port(1),
                        program=program)
        finally:
            run_command("cluster", "stop", "--directory", self.directory, program=program)

    def __enter__(self) -> "Cluster":
        if not self.config.exists():
            self.create_directory()
        self.start_nodes(self.nodes)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()

    def run_command(self, *arguments: object) -> Any:
        return run_command("--config", self.config, *arguments)

    def write_config(self, name: str, setting: str) -> Path:
        """Returns a copy of the client configuration with the additional line `setting`."""
        path = self.config.with_stem(name)
        path.write_text(f"{setting}\n{self.config.read_text()}")
        return path

    def read_metrics(self, nodes: Iterable[int],
                     timeout_s: float = RECOVERY_TIMEOUT_S) -> dict[str, float]:
        """Returns each metric's sum over `nodes` and labels, without the prefix `ridgeway_`."""
        sums: dict[str, float] = defaultdict(float)
        for node in nodes:
            with closing(http.client.HTTPConnection("127.0.0.1", get_node_port(node) + 1,
                                                    timeout=timeout_s)) as connection:
                connection.request("GET", "/metrics")
                text = connection.getresponse().read().decode()
            for name, value in re.findall(r"^ridgeway_(\w+).* (\S+)$", text, re.MULTILINE):
                sums[name] += float(value)
        return sums

    def write_setting(self, node: int, key: str, value: int | None) -> None:
        """Sets `key` in the node's configuration, or removes it if `value` is None."""
        path = self.directory / f"node-{node}" / "node.toml"
        text = re.sub(rf"^{key} = .*\n", "", path.read_text(), flags=re.MULTILINE)
        path.write_text(text if value is None else f"{key} = {value}\n{text}")

    def restart_with_setting(self, key: str, value: int | None) -> None:
        self.stop_nodes(self.nodes)
        for node in self.nodes:
            self.write_setting(node, key, value)
        self.start_nodes(self.nodes)

    def list_pids(self) -> list[int]:
        return [self._processes[node].pid for node in self.nodes]

    def get_data_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}" / "data"

    def start_nodes(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            directory = self.directory / f"node-{node}"
            with (directory / "ridgewayd.log").open("ab") as log:
                self._processes[node] = subprocess.Popen(
                    [self.program_prefixes[node] + "ridgewayd", "--config",
                     directory / "node.toml"], stdout=log, stderr=log, group=BASE_GROUP_ID + node)

    def signal_nodes(self, nodes: Iterable[int], signal_number: int) -> None:
        for node in nodes:
            self._processes[node].send_signal(signal_number)

    def stop_nodes(self, nodes: list[int], signal_number: int = signal.SIGKILL) -> None:
        self._require_running_nodes()
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            status = self._processes[node].wait(RECOVERY_TIMEOUT_S)
            del self._processes[node]
            if signal_number == signal.SIGTERM and status != 0:
                raise ClusterError(f"node-{node} exited with status {status} after SIGTERM")

    def wait_for_exit(self, node: int) -> None:
        try:
            self._processes[node].wait(RECOVERY_TIMEOUT_S)
        except subprocess.TimeoutExpired as error:
            raise ClusterError(f"node-{node} still runs after {RECOVERY_TIMEOUT_S} s") from error
        del self._processes[node]

    def wait_until_settled(self) -> dict[int, list[int]]:
        return self.wait_for_status("settled", itemgetter("settled"))

    def wait_until_serving(self) -> dict[int, list[int]]:
        """Does not wait for leaderships to return, which takes a minute after repeated faults."""
        return self.wait_for_status("serving", itemgetter("serving"))

    def wait_for_status(self, description: str,
                        is_expected: Callable[[Any], bool]) -> dict[int, list[int]]:
        """Returns the nodes of each group, its leader first. Group 0 is the controller."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            self._require_running_nodes()
            try:
                status = self.run_command("status", "--timeout", 2)
                if is_expected(status) and (placement := self._parse_placement(status)):
                    return placement
            except CommandError as error:
                status = error
            if time.monotonic() > deadline:
                raise ClusterError(f"not {description} after {RECOVERY_TIMEOUT_S} s: {status}")
            time.sleep(0.1)

    def _parse_placement(self, status: Any) -> dict[int, list[int]]:
        """Returns nothing if `status` still describes a process that has been replaced."""
        nodes_by_pid = {process.pid: node for node, process in self._processes.items()}
        nodes_by_id = {each["id"]: nodes_by_pid[each["pid"]] for each in status["nodes"]
                       if each["pid"] in nodes_by_pid}
        groups = [status["controller"], *status["shards"]]
        if len(nodes_by_id) != len(self.nodes) or any(
                replica not in nodes_by_id for group in groups for replica in group["replicas"]):
            return {}
        return {group["id"]: [nodes_by_id[replica] for replica in sorted(
            group["replicas"], key=lambda replica: replica != group["leader"])] for group in groups}

    def _require_running_nodes(self) -> None:
        for node, process in self._processes.items():
            if process.poll() is not None:
                raise ClusterError(f"node-{node} exited by itself with status {process.returncode}")
