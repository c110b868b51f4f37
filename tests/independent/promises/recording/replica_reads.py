"""Reads of changing files that a follower or a relay answers, and not the shard's leader."""

import itertools
import json
import os
import random
import subprocess
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Iterator

from ..history import TIMEOUT_RESULTS
from .client import RecordingClient
from .context import Context
from .grants import issue_credentials
from .isolation import restrict_cores, run_process
from .network import READER, PrivateNetwork, join_reader_group
from .probes import create_directory_on_shard
from .sessions import pause_nodes
from .workers import Worker, run_workers

FILE_COUNT = 6
READ_TIMEOUTS_S = (0.03, 0.1, 1.0)  # A read of a file with a write in flight blocks its reader.
FAULT_DURATION_S = 0.5  # Exceeds an election.
LAG_DURATION_S = 0.1  # Is shorter than the election timeout.
FOLLOWER_ROUND_COUNT = 3
FLOOD_RATE = 80_000
FLOOD_DURATION_S = 20
FLOOD_CLIENT_COUNT = 500
BUSY_LOOP_COUNT = 3
HOT_READ_RATE = 10_000  # By their measured capacity, fast replicas serve the flood without relays.

Link = tuple[int, int]


def create_files(context: Context, directory: str, shard: int) -> None:
    create_directory_on_shard(context, directory, shard)
    client = context.open_client(directory[1:])
    for index in range(FILE_COUNT):
        client.call("create", f"{directory}/{index}")


def run_updater(context: Context, directory: str) -> None:
    client = context.open_client(directory[1:])
    for _ in context.generate_ticks(0.004):
        index = random.randrange(FILE_COUNT)
        client.call("update", f"{directory}/{index}")
        context.updated_index.value = index


def run_reader(context: Context, directory: str, timeout_s: float) -> None:
    """Prefers the file of the last acknowledged update."""
    join_reader_group()
    client = context.open_client(directory[1:], timeout_s)
    for tick in context.generate_ticks(0.003):
        if tick % 16 == 0:
            client.record_listing(directory)
        else:
            index = random.choice((context.updated_index.value, random.randrange(FILE_COUNT)))
            client.call("lookup", f"{directory}/{index}")


def list_workers(directory: str) -> list[list[Worker]]:
    """The operations' workload is the name of `directory`."""
    readers: list[Worker] = [partial(run_reader, directory=directory, timeout_s=timeout_s)
                             for timeout_s in READ_TIMEOUTS_S]
    return [[partial(run_updater, directory=directory)], readers, readers]


def list_leader_faults(replicas: list[int]) -> dict[str, tuple[list[Link], list[int]]]:
    """Returns each fault's blocked links, and the nodes that it pauses a little later."""
    leader, lagging, current = replicas
    outbound = [(leader, lagging), (leader, current)]
    inbound = [(lagging, leader), (current, leader)]
    one_link = [(leader, lagging), (lagging, leader)]
    return {
        "pause": ([], [leader]),
        "pause_with_lagging_follower": (one_link + [(READER, current)], [leader]),
        "block_peers": (outbound + inbound, []),
        "block_outbound": (outbound, []),
        "block_inbound": (inbound, []),
        "read_from_lagging_follower": (one_link + [(READER, leader), (READER, current)], []),
        "read_from_isolated_follower": (
            one_link + [(current, lagging), (READER, leader), (READER, current)], []),
    }


def inject_leader_faults(context: Context, network: PrivateNetwork, shard: int) -> None:
    for name in list_leader_faults(context.cluster.wait_until_serving()[shard]):
        links, paused_nodes = list_leader_faults(context.cluster.wait_until_serving()[shard])[name]
        with context.record_counters(name):
            network.block_links(links)
            time.sleep(LAG_DURATION_S)
            with pause_nodes(context, paused_nodes):
                time.sleep(FAULT_DURATION_S)
            network.remove_rules()
        time.sleep(FAULT_DURATION_S)


def record_follower_reads(context: Context, network: PrivateNetwork) -> None:
    directory, shard = "/follower", context.cluster.nodes[1]
    create_files(context, directory, shard)
    with context.record_counters("follower"), run_workers(context, list_workers(directory)):
        for _ in range(FOLLOWER_ROUND_COUNT):
            inject_leader_faults(context, network, shard)


def run_restricted_reader(context: Context, config: Path, directory: str) -> None:
    """Sends the same requests as the flood, so a relay merges them with permitted ones."""
    join_reader_group()
    client = RecordingClient(config, context.writer, "relay_grants", 0.1)
    for tick in context.generate_ticks(0.003):
        index = tick % FILE_COUNT
        client.call("lookup", f"{directory}/{index}", allowed_results=[
            "permission_denied" if index else "ok", *TIMEOUT_RESULTS])


@contextmanager
def flood_with_reads(context: Context, directory: str) -> Iterator[None]:
    """Replays unrecorded reads, since Python is too slow to make a shard hot.

    Yields once a node has relayed one. No node may have relayed a read since its start.
    """
    trace_path = context.directory / "flood.trace"
    requests = [json.dumps(request)[1:] for index in range(FILE_COUNT) for request in (
        {"op": "lookup", "path": f"{directory}/{index}"}, {"op": "list", "path": directory})]
    with trace_path.open("w") as trace:
        for index, request in zip(range(FLOOD_RATE * FLOOD_DURATION_S), itertools.cycle(requests)):
            trace.write(f'{{"at_us": {index * 1_000_000 // FLOOD_RATE}, '
                        f'"client": {index % FLOOD_CLIENT_COUNT}, {request}\n')
    with subprocess.Popen(["ridgeway-bench", "replay", str(trace_path), "--processes", "2",
                           "--config", str(context.cluster.config)],
                          stdout=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None and not context.cluster.read_metrics(
                    context.cluster.nodes)["relayed_reads_total"]:
                time.sleep(0.1)
            yield
        finally:
            process.terminate()
            trace_path.unlink()


def run_busy_loop() -> None:
    while True:
        pass


@contextmanager
def share_core_among_replicas(context: Context, shard: int) -> Iterator[None]:
    """Delays the replies to the relays' batches, so that writes complete while one is in flight."""
    pids = dict(zip(context.cluster.nodes, context.cluster.list_pids()))
    cores = [min(os.sched_getaffinity(0))]
    with ExitStack() as stack:
        for _ in range(BUSY_LOOP_COUNT):
            stack.enter_context(run_process(cores, run_busy_loop))
        for node in context.cluster.wait_until_serving()[shard]:
            stack.enter_context(restrict_cores(pids[node], cores))
        yield


def record_relayed_reads(context: Context, network: PrivateNetwork) -> None:
    directory, shard = "/relay", context.cluster.nodes[2]
    context.cluster.restart_with_setting("hot_read_rate", HOT_READ_RATE)
    context.cluster.wait_until_settled()
    create_files(context, directory, shard)
    config = issue_credentials(context, "relay", readable=f"{directory}/0")
    workers = list_workers(directory)
    workers.append([partial(run_restricted_reader, config=config, directory=directory)] * 2)
    with (context.record_counters("relay"), share_core_among_replicas(context, shard),
          flood_with_reads(context, directory), run_workers(context, workers)):
        for paused_index in (None, 0, 1, -1):  # No node, the leader, a follower, and a relay.
            time.sleep(FAULT_DURATION_S)
            replicas = context.cluster.wait_until_serving()[shard]
            nodes = replicas + [node for node in context.cluster.nodes if node not in replicas]
            network.block_links((READER, replica) for replica in replicas)
            with context.record_interval("relay_only"):
                time.sleep(2 * FAULT_DURATION_S)
                with pause_nodes(context, [] if paused_index is None else [nodes[paused_index]]):
                    time.sleep(FAULT_DURATION_S)
            network.remove_rules()
        inject_leader_faults(context, network, shard)
    context.cluster.restart_with_setting("hot_read_rate", None)
    context.cluster.wait_until_settled()
