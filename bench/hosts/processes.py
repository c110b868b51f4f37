"""The steps that set a host up, start its processes and stop them."""

from __future__ import annotations

import fcntl
import json
import os
import shutil
import signal
import subprocess
from argparse import Namespace
from pathlib import Path

from .host import (BUNDLE_DIRECTORY, ECHO_PORT, NODE_BASE_PORT, Host, StepError, make_command,
                   run_program, wait_until)
from .samples import format_cluster_sample, read_cluster_sample
from .workloads import wait_for_load

MIN_SOCKET_BUFFER_BYTES = 4 << 20
STOP_TIMEOUT_S = 60


def prepare_host(options: Namespace) -> None:
    """Stores the list of hosts and the credentials, and starts the sampler and the echo server."""
    host = Host(options.directory, options.host, options.servers, options.generators)
    for hosts in (host.servers, host.generators):
        if len(set(hosts)) != len(hosts):
            raise StepError(f"a host occurs twice in {','.join(hosts)}")
    if not host.is_server and not host.is_generator:
        raise StepError(f"--host {host.name} is in neither --servers nor --generators")
    host.record_directory.mkdir(parents=True, exist_ok=True)
    host.save()
    for role in ("node", "admin"):
        shutil.copy(BUNDLE_DIRECTORY / "credentials" / f"{role}.pem", host.directory)
        (host.directory / f"{role}.pem").chmod(0o600)
    host.config_path.write_text(f'seeds = {json.dumps(host.seeds)}\ncredentials = "admin.pem"\n')
    if options.raise_socket_buffers:
        for path in (Path("/proc/sys/net/core/rmem_max"), Path("/proc/sys/net/core/wmem_max")):
            path.write_text(str(max(MIN_SOCKET_BUFFER_BYTES, int(path.read_text()))))
    start_daemon(host, "sampler",
                 [str(BUNDLE_DIRECTORY / "run-step"), "--directory", str(host.directory), "sample"])
    if host.is_server:
        start_daemon(host, "echo-server",
                     make_command("ridgeway-bench", "echo-server", f"0.0.0.0:{ECHO_PORT}"))


def is_daemon_running(pid_path: Path) -> bool:
    """A daemon holds the lock of its file, so a process id from before a reboot is never used."""
    with pid_path.open("a") as pid_file:
        try:
            fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def start_daemon(host: Host, name: str, command: list[str]) -> None:
    pid_path = host.directory / f"{name}.pid"
    if is_daemon_running(pid_path):
        return
    with pid_path.open("w") as pid_file, (host.record_directory / f"{name}.log").open("a") as log:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                   pass_fds=[pid_file.fileno()], start_new_session=True)
        pid_file.write(str(process.pid))


def start_nodes(host: Host, options: Namespace) -> None:
    """On a server, configures the nodes unless that is done, and starts those that are down."""
    if not host.is_server:
        return
    server_index = host.servers.index(host.name)
    if not any(host.node_directory.glob("node-*/node.toml")):
        if options.data_directory and not host.node_directory.is_symlink():
            options.data_directory.mkdir(parents=True, exist_ok=True)
            host.node_directory.symlink_to(options.data_directory.resolve())
        arguments = [f"--seed={seed}" for seed in host.seeds] + options.program_options
        if server_index == 0:
            arguments += ["--bootstrap", f"--initial-nodes={options.nodes * len(host.servers)}"]
        run_program("ridgeway", "host", "configure", "--directory", host.node_directory,
                    "--credentials", host.directory / "node.pem", "--advertise-host", host.name,
                    "--base-port", NODE_BASE_PORT, "--nodes", options.nodes, "--failure-domain",
                    f"domain-{server_index % (options.domains or len(host.servers))}", *arguments)
    run_program("ridgeway", "host", "start", "--directory", host.node_directory)


def wait_for_cluster(host: Host, options: Namespace) -> None:
    """The first generator waits for a load's end or a settled cluster, and prints the state."""
    if not host.is_first_generator:
        return
    try:
        if options.entries:
            wait_for_load(host, options.entries, options.timeout)
        else:
            host.run_client("status", "--wait", "--timeout", options.timeout)
    finally:
        print(format_cluster_sample(read_cluster_sample(host)))


def stop_host(host: Host, _options: Namespace) -> None:
    """Stops the nodes, the sampler and the echo server. The data stays."""
    if any(host.node_directory.glob("node-*/node.toml")):
        run_program("ridgeway", "host", "stop", "--directory", host.node_directory)
    for pid_path in host.directory.glob("*.pid"):
        if is_daemon_running(pid_path):
            os.killpg(int(pid_path.read_text()), signal.SIGTERM)
            wait_until(lambda: not is_daemon_running(pid_path),
                       f"the process of {pid_path} did not exit", STOP_TIMEOUT_S)
