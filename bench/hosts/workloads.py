"""The steps that run `ridgeway-bench` on several hosts at once."""

from __future__ import annotations

import contextlib
import math
import sys
import time
from argparse import Namespace
from typing import Any

import ridgeway

from .host import ECHO_PORT, Host, StepError, append_record, run_logged_program, wait_until

BARRIER_TIMEOUT_S = 120
LOAD_ATTEMPT_COUNT = 5
SEED = 1  # The default of ridgeway-bench.


def load_namespace(host: Host, options: Namespace) -> None:
    """Each server loads a part of the namespace. A repetition resumes an interrupted load."""
    if not host.is_server:
        return
    host.run_client("ls", "/", "--timeout", BARRIER_TIMEOUT_S)  # Waits for the first shards.
    start_time = time.time()
    for attempt in range(1, LOAD_ATTEMPT_COUNT + 1):
        try:
            run_logged_program(host.record_directory / "load.log", "ridgeway-bench", "load",
                               "--config", host.config_path, "--entries", options.entries,
                               "--generator-count", len(host.servers),
                               "--generator-index", host.servers.index(host.name))
            break
        except StepError as error:
            if attempt == LOAD_ATTEMPT_COUNT:
                raise
            print(f"attempt {attempt} of {LOAD_ATTEMPT_COUNT}: {error}", file=sys.stderr)
    append_record(host.record_directory / "loads.jsonl",
                  {"entries": options.entries, "start_time": start_time, "end_time": time.time()})


def wait_for_load(host: Host, entry_count: int, timeout_s: float) -> None:
    """A `run` before the end of the load would make the generators load too."""
    marker_path = f"/bench-{SEED}-{entry_count}/.load/complete"
    with ridgeway.Client(host.config_path, timeout=timeout_s) as client:
        wait_until(lambda: client.lookup_many([marker_path])[0] is not None,
                   f"the load of {entry_count} entries is not complete", timeout_s)


def agree_on_start_time(host: Host, name: str, delay_s: float) -> int:
    """Waits for all generators, and returns the same Unix time on each.

    The cluster under test is the only channel between them. The first generator that sees all the
    others' files creates `start`, whose size is the time.
    """
    directory = f"/benchmark-runs/{name}"
    with ridgeway.Client(host.config_path, timeout=BARRIER_TIMEOUT_S) as client:
        client.mkdir(directory, parents=True, exist_ok=True)
        try:
            client.create(f"{directory}/generator-{host.generators.index(host.name)}")
        except FileExistsError:
            raise StepError(f"this cluster already had a run named {name}") from None
        wait_until(lambda: len(list(client.list(directory))) >= len(host.generators),
                   f"not all generators began the run {name}; see `ridgeway ls {directory}`",
                   BARRIER_TIMEOUT_S)
        with contextlib.suppress(FileExistsError):
            client.create(f"{directory}/start", size=math.ceil(time.time() + delay_s))
        return int(client.lookup(f"{directory}/start").size)


def run_generator(host: Host, options: Namespace, *arguments: Any) -> None:
    if not host.is_generator:
        return
    start_time = agree_on_start_time(host, options.name, options.start_delay)
    if host.is_first_generator:
        print(f"{options.name} starts at Unix time {start_time}", flush=True)
    run_logged_program(host.record_directory / f"{options.name}.log", "ridgeway-bench", *arguments,
                       "--rate", options.rate, "--duration", options.duration,
                       "--start-time", start_time, "--generator-count", len(host.generators),
                       "--generator-index", host.generators.index(host.name),
                       "--output", host.record_directory / f"{options.name}.result",
                       *options.program_options)


def format_echo_servers(host: Host) -> str:
    return ",".join(f"{server}:{ECHO_PORT}" for server in host.servers)


def run_echo(host: Host, options: Namespace) -> None:
    """The generators measure the bare echo alone, for the SLO of the runs at the same rate."""
    run_generator(host, options, "echo", format_echo_servers(host))


def run_workload(host: Host, options: Namespace) -> None:
    """The generators run a workload, with a bare echo beside it."""
    run_generator(host, options, "run", options.workload, "--config", host.config_path,
                  "--entries", options.entries, "--echo-servers", format_echo_servers(host))
