"""Clients during a rotation of the ticket keys, and while seeds or a shard are paused."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

import fsspec
import ridgeway.fsspec  # noqa: F401  (registers the protocol)

from .client import RecordingClient, get_error_name
from .context import Context
from .probes import get_probe_directory, pin_probe_directory

ROTATION_COUNT = 3
REQUEST_DURATION_S = 0.5
NEW_CLIENT_COUNT = 5
FSSPEC_METHODS = ("exists", "isfile", "isdir", "info", "size", "ls", "find", "glob", "du", "walk")


@contextmanager
def pause_nodes(context: Context, nodes: list[int]) -> Iterator[None]:
    context.cluster.signal_nodes(nodes, signal.SIGSTOP)
    try:
        yield
    finally:
        context.cluster.signal_nodes(nodes, signal.SIGCONT)


def probe_shards(context: Context, client: RecordingClient) -> None:
    for shard in context.cluster.nodes:
        path = f"{get_probe_directory(shard)}/{time.monotonic_ns()}"
        client.call("create", path, allowed_results=["ok"])
        client.call("lookup", path, allowed_results=["ok"])


def rotate_keys(context: Context, *options: str) -> None:
    context.cluster.run_command("credentials", "rotate-ticket-keys", *options)
    probe_shards(context, context.open_client("rotation"))
    time.sleep(REQUEST_DURATION_S)


def run_rotations(context: Context) -> None:
    """One node is down during the last routine rotation, and must learn the key afterwards."""
    for _ in range(ROTATION_COUNT):
        rotate_keys(context)
    node = context.cluster.nodes[-1:]
    context.cluster.stop_nodes(node)
    rotate_keys(context)
    context.cluster.start_nodes(node)
    context.cluster.wait_until_settled()
    rotate_keys(context, "--retire-previous")


def record_key_rotation(context: Context) -> None:
    busy_client, idle_client = (context.open_client("rotation") for _ in range(2))
    for shard in context.cluster.nodes:
        pin_probe_directory(context, shard)
    probe_shards(context, idle_client)
    with ThreadPoolExecutor(1) as executor:
        rotations = executor.submit(run_rotations, context)
        while not rotations.done():
            probe_shards(context, busy_client)
        rotations.result()
    probe_shards(context, idle_client)


def record_paused_seeds(context: Context) -> None:
    """Every node is a seed. Clients pick seeds at random, so each pause gets several."""
    for node in context.cluster.nodes:
        context.cluster.wait_until_settled()
        with pause_nodes(context, [node]):
            for _ in range(NEW_CLIENT_COUNT):
                probe_shards(context, context.open_client("seed"))


def record_fsspec_without_majority(context: Context) -> None:
    shard = context.cluster.nodes[-1]
    path = pin_probe_directory(context, shard) + "/file"
    config = context.cluster.write_config("short-timeout", "timeout_s = 1")
    file_system = fsspec.filesystem("ridgeway", config=str(config))

    def call_method(method: str) -> None:
        with context.record_interval(f"fsspec_{method}", path, workload="fsspec",
                                     details={"allowed_results": ["unavailable"]}) as operation:
            try:
                result = getattr(file_system, method)(path)
                if method == "walk":
                    list(result)
            except OSError as error:
                operation.result = get_error_name(error)

    file_system.info(path.rpartition("/")[0])  # Fetches a ticket and the route.
    with (pause_nodes(context, context.cluster.wait_until_settled()[shard][:2]),
          ThreadPoolExecutor(len(FSSPEC_METHODS)) as executor):
        list(executor.map(call_method, FSSPEC_METHODS))
