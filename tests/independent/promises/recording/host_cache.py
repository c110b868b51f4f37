"""Forked and spawned workers that share a ticket and routes, before and after a revocation."""

import multiprocessing
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from ..history import HistoryWriter
from .client import RecordingClient, generate_token
from .context import Context
from .grants import FORBIDDEN, REVOCATION_DELAY_S, issue_credentials
from .probes import create_directory_on_shard

DIRECTORY = "/workers"
PROCESS_TYPES = [multiprocessing.get_context("fork").Process,
                 multiprocessing.get_context("spawn").Process] * 4
BARRIER_TIMEOUT_S = 60
REFUSED = ["permission_denied", "unavailable"]


def send_requests(client: RecordingClient, is_revoked: bool) -> None:
    """If two workers shared a write id, one would get the other's result and miss its file."""
    if is_revoked:
        client.call("lookup", DIRECTORY, allowed_results=REFUSED)
        client.call("create", f"{DIRECTORY}/revoked", allowed_results=[*REFUSED, "outcome_unknown"])
        return
    for _ in range(10):
        path = f"{DIRECTORY}/{generate_token()}"
        client.call("create", path, path, allowed_results=["ok"])
        client.call("lookup", path, path, allowed_results=["ok"])
        client.call("lookup", f"{FORBIDDEN}/file", allowed_results=["permission_denied"])


def run_worker(config: Path, revocation_states: list[bool], barrier: Barrier) -> None:
    """Waits at `barrier` before and after each phase."""
    client = RecordingClient(config, HistoryWriter(config.parent, "history"), "host_cache", 3.0)
    for is_revoked in revocation_states:
        barrier.wait(BARRIER_TIMEOUT_S)
        send_requests(client, is_revoked)
        barrier.wait(BARRIER_TIMEOUT_S)


class WorkerGroup:
    """Runs one phase for each item of `revocation_states`."""

    def __init__(self, config: Path, revocation_states: list[bool]) -> None:
        self._barrier = multiprocessing.get_context("spawn").Barrier(len(PROCESS_TYPES) + 1)
        self._processes = [
            process_type(target=run_worker, args=(config, revocation_states, self._barrier))
            for process_type in PROCESS_TYPES]

    def __enter__(self) -> "WorkerGroup":
        for process in self._processes:
            process.start()
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.join()
            if process.exitcode != 0:
                raise ChildProcessError(f"a worker exited with status {process.exitcode}")

    def run_phase(self) -> None:
        for _ in range(2):
            self._barrier.wait(BARRIER_TIMEOUT_S)


def record_host_cache(context: Context) -> None:
    """The administrator's ticket is in the same cache directory, and must not reach a worker."""
    create_directory_on_shard(context, DIRECTORY, context.cluster.nodes[1])
    config = issue_credentials(context, "workers", writable=DIRECTORY)
    send_requests(RecordingClient(config, context.writer, "host_cache"), is_revoked=False)
    context.cluster.run_command("admin", "migrate", DIRECTORY, "--to", context.cluster.nodes[2])
    with WorkerGroup(config, [False, True]) as workers:
        with context.record_counters("host_cache"):
            workers.run_phase()  # The cached route is stale.
        context.cluster.run_command("credentials", "revoke", config.with_suffix(".pem"))
        time.sleep(REVOCATION_DELAY_S)
        with WorkerGroup(config, [True]) as new_workers:
            new_workers.run_phase()
        workers.run_phase()
    context.open_client("host_cache").call("lookup", f"{DIRECTORY}/revoked",
                                           allowed_results=["not_found"])
