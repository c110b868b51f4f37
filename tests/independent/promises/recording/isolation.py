"""Measures the lookups of one shard while another is paused or overloaded.

Windows with and without the fault alternate. The control is a round trip to an echo process
before each lookup: it has the machine's scheduling delays, and nothing of the cluster's.
As in a deployment, each node has its own core, and the flood takes none of them if others are free.
"""

import asyncio
import itertools
import multiprocessing
import os
import signal
import socket
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, Callable, ContextManager, Iterable, Iterator

import ridgeway

from .context import Context
from .probes import pin_probe_directory

WINDOW_COUNT = 3
WINDOW_DURATION_S = 0.8
FAILOVER_DURATION_S = 0.6
SCANNED_FILE_COUNT = 20_000  # Under the balancer's size cap.
CONCURRENT_SCAN_COUNT = 256


def run_echo_server(connection: socket.socket) -> None:
    while message := connection.recv(1):
        connection.send(message)


def flood_with_lookups(context: Context, directory: str) -> None:
    client = ridgeway.Client(context.cluster.config)
    paths = [f"{directory}/absent-{index}" for index in range(50_000)]
    while True:
        client.lookup_many(paths)


def flood_with_scans(context: Context, directory: str) -> None:
    """Keeps the shard's queue full. Lookups alone cannot: they cost Python more than the shard."""
    async def repeat_scan(client: ridgeway.AsyncClient) -> None:
        while True:
            await client.get_disk_usage(directory)

    async def run_scans() -> None:
        client = ridgeway.AsyncClient(context.cluster.config)
        await asyncio.gather(*(repeat_scan(client) for _ in range(CONCURRENT_SCAN_COUNT)))

    asyncio.run(run_scans())


@contextmanager
def restrict_cores(pid: int, cores: Iterable[int]) -> Iterator[None]:
    def set_cores(new_cores: Iterable[int]) -> None:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), new_cores)

    former_cores = os.sched_getaffinity(pid)
    set_cores(cores)
    try:
        yield
    finally:
        set_cores(former_cores)


@contextmanager
def run_process(cores: list[int], target: Callable[..., None], *arguments: Any) -> Iterator[None]:
    process = multiprocessing.Process(target=target, args=arguments)
    with restrict_cores(os.getpid(), cores):
        process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


class IsolationExperiment:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._cores = sorted(os.sched_getaffinity(0))
        self._client = ridgeway.Client(context.cluster.config, timeout=5.0)
        placement = context.cluster.wait_until_settled()
        # The observed shard's leader has no replica of the faulty shard, and shares few followers.
        faulty_shard, observed_shard = min(
            ((faulty, observed) for faulty in context.cluster.nodes
             for observed in context.cluster.nodes
             if placement[observed][0] not in placement[faulty]),
            key=lambda pair: (placement[pair[0]][0] in placement[pair[1]],
                              len(set(placement[pair[0]]) & set(placement[pair[1]]))))
        self._paused_nodes = sorted(placement[faulty_shard],
                                    key=lambda node: node in placement[observed_shard])[:2]
        self._faulty_directory = pin_probe_directory(context, faulty_shard)
        self._observed_path = pin_probe_directory(context, observed_shard) + "/file"
        self._client.create_many([f"{self._faulty_directory}/{index}"
                                  for index in range(SCANNED_FILE_COUNT)])

    def record_windows(self) -> None:
        faults: dict[str, Callable[[], ContextManager[None]]] = {
            "overload": self._overload_shard, "pause": self._pause_shard}
        control, echo = socket.socketpair()
        with control, echo, ExitStack() as stack:
            for pid, core in zip([os.getpid(), *self._context.cluster.list_pids()],
                                 itertools.cycle(self._cores)):
                stack.enter_context(restrict_cores(pid, [core]))
            stack.enter_context(run_process(self._cores[:1], run_echo_server, echo))
            for name, inject_fault in faults.items():
                for _ in range(WINDOW_COUNT):
                    self._record_window(name, False, control)
                    with inject_fault():
                        self._record_window(name, True, control)
                    time.sleep(0.3)

    @contextmanager
    def _overload_shard(self) -> Iterator[None]:
        cores = self._context.spare_cores or self._cores
        with (run_process(cores, flood_with_lookups, self._context, self._faulty_directory),
              run_process(cores, flood_with_scans, self._context, self._faulty_directory)):
            time.sleep(0.3)
            yield

    @contextmanager
    def _pause_shard(self) -> Iterator[None]:
        """Pauses a majority, while the measuring client also has a request for that shard."""
        self._context.cluster.signal_nodes(self._paused_nodes, signal.SIGSTOP)
        blocked_thread = threading.Thread(target=self._look_up_faulty_path)
        blocked_thread.start()
        time.sleep(FAILOVER_DURATION_S)
        yield
        self._context.cluster.signal_nodes(self._paused_nodes, signal.SIGCONT)
        blocked_thread.join()

    def _look_up_faulty_path(self) -> None:
        with suppress(ridgeway.UnavailableError):
            self._client.lookup(self._faulty_directory + "/file")

    def _record_window(self, fault: str, is_faulty: bool, control: socket.socket) -> None:
        details: dict[str, Any] = {"is_faulty": is_faulty, "lookup_ns": [], "control_ns": []}
        deadline = time.monotonic() + WINDOW_DURATION_S
        with self._context.record_interval("latency_window", fault, details=details):
            while time.monotonic() < deadline:
                start_ns = time.monotonic_ns()
                control.send(b"x")
                control.recv(1)
                echo_ns = time.monotonic_ns()
                self._client.lookup(self._observed_path)
                details["lookup_ns"].append(time.monotonic_ns() - echo_ns)
                details["control_ns"].append(echo_ns - start_ns)
                time.sleep(0.0005)
