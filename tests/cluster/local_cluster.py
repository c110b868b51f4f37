"""Drives a cluster of real ridgewayd processes on loopback through the `ridgeway` command."""

from __future__ import annotations

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("RIDGEWAY_BUILD_DIRECTORY",
                                      REPOSITORY_ROOT / "build" / "release"))
VERSION = (REPOSITORY_ROOT / "version.txt").read_text().strip()
PORTS_PER_CLUSTER = 40
# Below Linux's ephemeral ports, so that no client socket takes the port of a node that is down.
TEST_PORTS = range(10000, 16000, PORTS_PER_CLUSTER)

Value = TypeVar("Value")


def wait_until(predicate: Callable[[], Value], description: str, timeout_s: float = 60) -> Value:
    """Returns the first truthy result of `predicate`; fails after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.05)
    return result


def get_released_versions() -> list[str]:
    """Returns the versions that have a date in CHANGELOG.md."""
    changelog = (REPOSITORY_ROOT / "CHANGELOG.md").read_text()
    return re.findall(r"^## (\S+) \(\d{4}-\d\d-\d\d\)$", changelog, re.MULTILINE)


def get_program_path(name: str) -> Path:
    return BUILD_DIRECTORY / "bin" / name


def get_clock_environment(offset_s: int) -> dict[str, str]:
    """Returns the variables that shift a program's wall clock, and not its monotonic clock."""
    return {"LD_PRELOAD": str(BUILD_DIRECTORY / "tests" / "shifted_clock" / "libshifted_clock.so"),
            "RIDGEWAY_TEST_CLOCK_SHIFT_S": str(offset_s),
            "ASAN_OPTIONS": "verify_asan_link_order=0"}


def run_program(name: str, *arguments: Any, expected_status: int | None = 0,
                stdin: bytes = b"", environment: dict[str, str] | None = None,
                timeout_s: float = 300) -> subprocess.CompletedProcess[str]:
    """Runs a built program, and asserts its exit status unless `expected_status` is None."""
    command = [get_program_path(name)]
    command += [item if isinstance(item, bytes) else str(item) for item in arguments]
    inherited = {key: value for key, value in os.environ.items() if key != "RIDGEWAY_CONFIG"}
    process = subprocess.run(command, input=stdin, capture_output=True, timeout=timeout_s,
                             env=inherited | (environment or {}))
    result = subprocess.CompletedProcess(command, process.returncode, os.fsdecode(process.stdout),
                                         os.fsdecode(process.stderr))
    assert expected_status in (None, result.returncode), (
        f"{command} exited with {result.returncode}:\n{result.stderr}{result.stdout[-2000:]}")
    return result


def is_process_running(pid: int) -> bool:
    """A zombie whose threads have all exited is not running."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    state, thread_count = fields[0], int(fields[17])
    return state not in "ZX" or thread_count > 1


def bind_port(port: int, socket_type: int = socket.SOCK_STREAM) -> socket.socket:
    bound_socket = socket.socket(socket.AF_INET, socket_type)
    try:
        bound_socket.bind(("127.0.0.1", port))
    except OSError:
        bound_socket.close()
        raise
    return bound_socket


def lock_free_port_range() -> socket.socket | None:
    """Binds the last port of a free range, as a lock against concurrent test processes."""
    for base_port in random.SystemRandom().sample(TEST_PORTS, len(TEST_PORTS)):
        lock_port = base_port + PORTS_PER_CLUSTER - 1
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            lock = stack.enter_context(bind_port(lock_port))
            for port in range(base_port, lock_port):
                bind_port(port).close()
                bind_port(port, socket.SOCK_DGRAM).close()
            stack.pop_all()
            return lock
    return None


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of PORTS_PER_CLUSTER - 1 free ports.

    A stopped cluster's connections occupy its range for the 60 s of TIME_WAIT, so many short tests
    can use up all ranges.
    """
    lock = wait_until(lock_free_port_range, f"a free port range in {TEST_PORTS}", timeout_s=180)
    with lock:
        yield lock.getsockname()[1] - PORTS_PER_CLUSTER + 1


class LocalCluster:
    """A cluster directory. Nodes are numbered from 1; a node that rejoins gets another id."""

    def __init__(self, directory: Path, node_count: int, base_port: int) -> None:
        self.directory = directory
        self.node_count = node_count
        self.base_port = base_port
        self.config_path = directory / "client.toml"

    def run(self, *arguments: Any, program: str = "ridgeway",
            **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `program` as the administrator. `options` are those of run_program."""
        return run_program(program, *arguments,
                           environment={"RIDGEWAY_CONFIG": str(self.config_path)}, **options)

    def run_json(self, *arguments: Any, **options: Any) -> Any:
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def start(self, *arguments: Any) -> None:
        """Starts whichever nodes are down, and returns when the cluster is serving."""
        self.run("cluster", "start", "--directory", self.directory, "--nodes", self.node_count,
                 "--base-port", self.base_port, *arguments)

    def stop(self) -> None:
        self.run("cluster", "stop", "--directory", self.directory)

    def get_status(self) -> Any:
        return self.run_json("status")

    def issue_config(self, output_directory: Path, name: str, *arguments: Any,
                     authority_path: Path | None = None) -> Path:
        """Issues the credentials NAME.pem, and returns the path of their client configuration."""
        config_path = output_directory / f"{name}.toml"
        self.run("credentials", "issue", "--name", name, "--client-config", config_path,
                 "--ca", authority_path or self.directory / "credentials" / "ca.pem",
                 "--output", config_path.with_suffix(".pem"),
                 "--seed", f"127.0.0.1:{self.base_port}", *arguments)
        return config_path

    def export_entries(self, path: str = "/") -> dict[str, Any]:
        """Returns the lines of `ridgeway export path` by path, without that of a root directory."""
        entries = [json.loads(line) for line in self.run("export", path).stdout.split("\n")[:-1]]
        entries_by_path = {entry["path"]: entry for entry in entries}
        assert len(entries_by_path) == len(entries), "export printed a path twice"
        if entries and (entries[0]["path"], entries[0]["type"]) == (path, "directory"):
            del entries_by_path[path]
        return entries_by_path

    def export_paths_during_renames(self, path: str = "/") -> list[str]:
        """Returns the paths of an export that may miss a renamed directory, and exit with 1."""
        result = self.run("export", path, expected_status=None)
        assert result.returncode in (0, 1), result.stderr
        return re.findall(r'"path": ?"([^"]*)"', result.stdout)

    def get_node_numbers(self) -> range:
        return range(1, self.node_count + 1)

    def get_node_directory(self, node_number: int) -> Path:
        return self.directory / f"node-{node_number}"

    def get_node_port(self, node_number: int) -> int:
        return self.base_port + 2 * (node_number - 1)

    def get_node_pid(self, node_number: int) -> int | None:
        """Returns None unless the recorded process is still this node."""
        node_directory = self.get_node_directory(node_number)
        try:
            pid = int((node_directory / "ridgewayd.pid").read_text())
            command_line = Path(f"/proc/{pid}/cmdline").read_bytes()
        except (OSError, ValueError):
            return None
        return pid if bytes(node_directory.resolve()) in command_line else None

    def stop_nodes(self, *node_numbers: int, signal_number: int = signal.SIGKILL) -> None:
        """Signals those of the nodes that are running, and waits until they have exited."""
        pids = [pid for number in node_numbers if (pid := self.get_node_pid(number))]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        wait_until(lambda: not any(map(is_process_running, pids)), f"exit of processes {pids}")

    def kill_all_nodes(self) -> None:
        self.stop_nodes(*self.get_node_numbers())

    def get_log_tails(self, line_count: int = 25) -> str:
        return "\n".join(
            f"{log_path}:\n" + "\n".join(
                log_path.read_text(errors="replace").splitlines()[-line_count:])
            for log_path in sorted(self.directory.glob("node-*/ridgewayd.log")))
