"""A cluster on loopback in which each node runs the previous release or the current build."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from local_cluster import BUILD_DIRECTORY, LocalCluster, reserve_ports, wait_until

# The node numbers of each failure domain.
FAILURE_DOMAINS = [(1, 2), (3, 4), (5, 6)]
SETTLING_TIMEOUT_S = 120
# `settled` excuses a node of the current release that has declined a leadership for this long.
LEADERSHIP_RETURN_TIMEOUT_S = 10


@dataclasses.dataclass(frozen=True)
class Release:
    name: str
    build_directory: Path

    def get_program_path(self, program: str) -> str:
        return str(self.build_directory.resolve() / "bin" / program)

    @functools.cached_property
    def version(self) -> str:
        command = [self.get_program_path("ridgewayd"), "--version"]
        return subprocess.check_output(command, text=True).split()[-1]


PREVIOUS = Release("previous", Path(os.environ["RIDGEWAY_PREVIOUS_BUILD_DIRECTORY"]))
CURRENT = Release("current", BUILD_DIRECTORY)
RELEASES = [PREVIOUS, CURRENT]


def is_fully_replicated(status: Any) -> bool:
    """Checks what `settled` implies, except that each shard has its preferred leader."""
    domains = {node["id"]: node["failure_domain"] for node in status["nodes"]}
    expected_domains = sorted(set(domains.values()))
    return (status["serving"] and status["controller"]["available"]
            and all(node["state"] == "up" for node in status["nodes"])
            and len(status["shards"]) >= len(domains) == sum(map(len, FAILURE_DOMAINS))
            and all(not group["learners"] and not group["lagging_replicas"]
                    and sorted(domains.get(node_id, "") for node_id in group["replicas"])
                    == expected_domains for group in [status["controller"], *status["shards"]]))


class MixedCluster(LocalCluster):
    """`run` and `get_status` use the command line of the current build, as an upgrade does."""

    def __init__(self, directory: Path, base_port: int) -> None:
        super().__init__(directory, sum(map(len, FAILURE_DOMAINS)), base_port)
        self.releases: dict[int, Release] = {}
        self.is_under_load = False
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def run_with(self, release: Release, *arguments: Any, program: str = "ridgeway",
                 **options: Any) -> Any:
        """Returns the JSON output of a program of `release`."""
        return self.run_json(*arguments, program=release.get_program_path(program), **options)

    def bootstrap(self) -> None:
        """Creates and starts the cluster with the previous release alone."""
        self.directory.mkdir()
        seeds = json.dumps([self.get_node_address(numbers[0]) for numbers in FAILURE_DOMAINS])
        authority = ["--ca", self.directory / "ca.pem"]
        self.run_with(PREVIOUS, "credentials", "create-ca", *authority)
        for role in ("node", "admin"):
            self.run_with(PREVIOUS, "credentials", "issue", *authority, "--role", role,
                          "--name", role, "--output", self.directory / f"{role}.pem")
        self.config_path.write_text(f'seeds = {seeds}\ncredentials = "admin.pem"\n')
        for domain_index, numbers in enumerate(FAILURE_DOMAINS):
            for number in numbers:
                self.get_node_directory(number).mkdir()
                self.get_node_config_path(number).write_text(
                    f'data_directory = "data"\ncredentials_file = "../node.pem"\n'
                    f'listen_address = "{self.get_node_address(number)}"\nseeds = {seeds}\n'
                    f'failure_domain = "host-{domain_index}"\nnodes_per_host = {self.node_count}\n')
        self.run("--config", self.get_node_config_path(1), "--bootstrap", "--initial-nodes",
                 self.node_count, program=PREVIOUS.get_program_path("ridgewayd"))
        self.start_nodes(self.get_node_numbers(), PREVIOUS)
        self.wait_until_settled()

    def get_node_config_path(self, number: int) -> Path:
        return self.get_node_directory(number) / "node.toml"

    def get_log_path(self, number: int) -> Path:
        return self.get_node_directory(number) / "ridgewayd.log"

    def get_node_address(self, number: int) -> str:
        return f"127.0.0.1:{self.get_node_port(number)}"

    def get_node_id(self, number: int) -> int:
        return max(node["id"] for node in self.get_status()["nodes"]
                   if node["address"] == self.get_node_address(number))

    def get_controller_leader(self) -> int:
        """Returns the leader's node number."""
        status = self.get_status()
        address, = (node["address"] for node in status["nodes"]
                    if node["id"] == status["controller"]["leader"])
        return next(number for number in self.get_node_numbers()
                    if self.get_node_address(number) == address)

    def start_nodes(self, numbers: Sequence[int], release: Release | None = None) -> None:
        """Without `release`, each node runs the one that it ran before."""
        for number in numbers:
            assert number not in self._processes
            self.releases[number] = release or self.releases[number]
            with self.get_log_path(number).open("a") as log_file:
                print(f"The test starts the {self.releases[number].name} release.", file=log_file,
                      flush=True)
                self._processes[number] = subprocess.Popen(
                    [self.releases[number].get_program_path("ridgewayd"), "--config",
                     self.get_node_config_path(number)], stderr=log_file)

    def signal_nodes(self, numbers: Sequence[int], signal_number: int) -> None:
        self.assert_no_node_has_exited()
        for number in numbers:
            self._processes[number].send_signal(signal_number)

    def stop_nodes(self, *node_numbers: int, signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(node_numbers, signal_number)
        for number in node_numbers:
            exit_status = self._processes[number].wait(timeout=60)
            del self._processes[number]
            assert exit_status == (0 if signal_number == signal.SIGTERM else -signal_number)

    def restart_nodes(self, numbers: Sequence[int], release: Release | None = None,
                      signal_number: int = signal.SIGTERM) -> None:
        self.stop_nodes(*numbers, signal_number=signal_number)
        self.start_nodes(numbers, release)
        self.wait_until_settled()

    def kill_all_nodes(self) -> None:
        while self._processes:
            _, process = self._processes.popitem()
            process.kill()
            process.wait()

    def assert_no_node_has_exited(self) -> None:
        assert {number: process.returncode for number, process in self._processes.items()
                if process.poll() is not None} == {}

    def get_status(self, leadership_timeout_s: int = 0) -> Any:
        """Returns a settled status. One during a leader's transfer would lack some figures.

        A node of 0.2.0 declines leaderships while it lacks CPU time, and does not report that. So
        with such nodes under load, full replication suffices after `leadership_timeout_s`.
        """
        versions = {release.version for release in self.releases.values()}
        if not self.is_under_load or "0.2.0" not in versions:
            return self.run_json("status", "--wait", "--timeout", SETTLING_TIMEOUT_S)

        def fetch_replicated_status() -> Any:
            options = ["--wait", "--timeout", leadership_timeout_s] if leadership_timeout_s else []
            result = self.run("status", "--json", *options, expected_status=None)
            assert result.returncode == 0 or "unavailable" in result.stderr, result.stderr
            status = result.stdout and json.loads(result.stdout)
            return status if status and is_fully_replicated(status) else None

        return wait_until(fetch_replicated_status, "each group has a leader and current replicas",
                          SETTLING_TIMEOUT_S)

    def wait_until_settled(self) -> None:
        """Also waits until the controller has heard of each running process."""
        expected_pids = {process.pid for process in self._processes.values()}

        def is_settled() -> bool:
            self.assert_no_node_has_exited()
            status = self.get_status(LEADERSHIP_RETURN_TIMEOUT_S)
            return expected_pids <= {node["pid"] for node in status["nodes"]}

        wait_until(is_settled, "the controller knows the running processes")

    def get_feature_versions(self) -> set[int]:
        """Returns the versions that the controller and the shards use."""
        status = self.get_status()
        return {group["feature_version"] for group in [status, *status["shards"]]}

    def wait_for_newest_feature_version(self) -> int:
        """Waits until every group uses the newest version that all nodes support."""
        version: int = min(node["newest_feature_version"] for node in self.get_status()["nodes"]
                           if node["state"] == "up")
        wait_until(lambda: self.get_feature_versions() == {version}, f"feature version {version}")
        return version

    def assert_equal_replicas(self, release: Release = CURRENT) -> None:
        def compare_all_replicas() -> bool:
            report = self.run_with(release, "admin", "check", expected_status=None)
            # "ok" may be false, since the files of several benchmark runs share locations.
            assert report["problems"] == []
            return not report["unchecked_replicas"]

        wait_until(compare_all_replicas, "admin check reaches every replica")


@contextlib.contextmanager
def run_previous_cluster(directory: Path) -> Iterator[MixedCluster]:
    """Yields a running cluster of the previous release. Keeps its files after a failure."""
    with reserve_ports() as base_port:
        cluster = MixedCluster(directory, base_port)
        try:
            cluster.bootstrap()
            yield cluster
            cluster.assert_no_node_has_exited()
            assert list(directory.glob("node-*/data/discarded-*")) == []
        finally:
            cluster.kill_all_nodes()
            print(cluster.get_log_tails())  # pytest shows this only after a failure.
        assert [line for number in cluster.get_node_numbers()
                for line in cluster.get_log_path(number).read_text().splitlines()
                if "level=error" in line] == []
        shutil.rmtree(directory)
