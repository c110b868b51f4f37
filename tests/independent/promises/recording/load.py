"""The load that makes the nodes batch and relay, and the counters that prove it."""

import http.client
import itertools
import json
import math
import subprocess
import time
from functools import partial
from typing import Callable, Sequence

from ..checking.request_path import BUNDLE_COUNTER, REQUIRED_COUNTERS
from ..history import Operation
from .cluster import RECOVERY_TIMEOUT_S, ClusterError
from .context import Context
from .network import count_peer_bundles
from .workers import Worker

LOAD_ROOT_PREFIX = "/bench-"
LOAD_OPTIONS = ("--entries", "5000", "--clients", "2000", "--rate", "24000", "--duration", "12",
                "--processes", "1", "--timeout", "45")
HOT_READ_RATE = 3000  # The load's shard then needs relays on any machine.
MIN_DATAGRAM_RATE = 5000  # Several times that of the recorded clients.
SAMPLE_INTERVAL_S = 0.25


def run_load(context: Context, program_prefixes: Sequence[str] = ("",)) -> None:
    """Repeats `ridgeway-bench run peak`, which checks its own answers, with each program."""
    for prefix in itertools.cycle(program_prefixes):
        if context.is_stopping.value:
            return
        with context.record_interval("load", prefix) as operation:
            process = subprocess.run(
                [prefix + "ridgeway-bench", "run", "peak", "--json", "--config",
                 context.cluster.config, *LOAD_OPTIONS], capture_output=True, check=False)
            if not process.stdout:
                operation.result = process.stderr.decode()[-300:]
                continue
            report = json.loads(process.stdout)
            operation.details = {name: report[name] for name in (
                "wrong_answers", "wrong_answer_examples", "failed_requests")}
            operation.details["answer_count"] = sum(
                report[kind]["count"] - report[kind]["failed"] for kind in ("lookup", "write"))


def remove_load_namespace(context: Context) -> None:
    """The generator's marker files share locations, which `admin check` would report."""
    client = context.open_client("setup", RECOVERY_TIMEOUT_S).client
    for tree in client.list_trash():
        if tree.path.startswith(LOAD_ROOT_PREFIX):
            client.purge_trash(tree.id)
    for entry in client.list("/", prefix=LOAD_ROOT_PREFIX[1:], sort=True):
        client.remove_tree(f"/{entry.name}", permanent=True)


def wait_for_load(context: Context) -> None:
    """Returns once the nodes are loaded, which they are not between two runs of the generator."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    previous_count, previous_time = math.inf, 0.0
    while (now := time.monotonic()) < deadline:
        count = context.cluster.read_metrics(context.cluster.nodes)["received_datagrams_total"]
        if count - previous_count > MIN_DATAGRAM_RATE * (now - previous_time):
            return
        previous_count, previous_time = count, now
        time.sleep(SAMPLE_INTERVAL_S)
    raise ClusterError(f"under {MIN_DATAGRAM_RATE} datagrams/s for {RECOVERY_TIMEOUT_S} s")


def run_counter_sampler(context: Context, read_counters: Callable[[], dict[str, float]]) -> None:
    """Records each increase. One across a restart of the node is too low, and never too high."""
    previous: dict[str, float] = {}
    previous_ns = time.monotonic_ns()
    for _ in context.generate_ticks(2 * SAMPLE_INTERVAL_S):
        try:
            counters = read_counters()
        except (OSError, http.client.HTTPException):
            continue
        now_ns = time.monotonic_ns()
        context.writer.append(Operation("counters", "load", previous_ns, now_ns, details={
            name: counters[name] - previous[name] for name in REQUIRED_COUNTERS
            if counters.get(name, 0) > previous.get(name, math.inf)}))
        previous, previous_ns = counters, now_ns


def list_counter_samplers(context: Context) -> list[Worker]:
    readers: list[Callable[[], dict[str, float]]] = [
        lambda: {BUNDLE_COUNTER: count_peer_bundles()},
        *(partial(context.cluster.read_metrics, [node], 1.0) for node in context.cluster.nodes)]
    return [partial(run_counter_sampler, read_counters=each) for each in readers]
