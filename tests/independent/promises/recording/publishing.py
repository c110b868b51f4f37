"""Listings of a directory that keeps receiving files and directories from another shard."""

import time
from functools import partial

from ..checking.scans import FLAT_ROOT
from .client import generate_token
from .context import Context
from .flat_workloads import run_file_writer
from .network import PrivateNetwork
from .probes import create_directory_on_shard
from .sessions import pause_nodes
from .workers import Worker, run_workers

SOURCE, DESTINATION = f"{FLAT_ROOT}/staging", f"{FLAT_ROOT}/published"
INITIAL_FILE_COUNT = 1000
NAME_PADDING = "x" * 200  # Gives a listing several pages.
PHASE_DURATION_S = 1.0


def run_directory_publisher(context: Context) -> None:
    client = context.open_client("publish")
    for _ in context.generate_ticks(0.02):
        name = f"{generate_token():x}"
        if (client.call("mkdir", f"{SOURCE}/{name}").result == "ok"
                and client.call("mkdir", f"{SOURCE}/{name}/child").result == "ok"):
            client.call("rename", f"{SOURCE}/{name}", destination=f"{DESTINATION}/{name}")


def run_lister(context: Context) -> None:
    client = context.open_client("publish")
    for _ in context.generate_ticks(0.2):
        client.record_listing(DESTINATION)
        client.record_listing(SOURCE)


def record_publishing(context: Context, network: PrivateNetwork) -> None:
    shards = context.cluster.nodes[-2:]
    for directory, shard in zip((SOURCE, DESTINATION), shards):
        create_directory_on_shard(context, directory, shard)
    context.open_client("publish").call_batch("create", [
        f"{DESTINATION}/{generate_token():x}{NAME_PADDING}" for _ in range(INITIAL_FILE_COUNT)])
    writer: Worker = partial(run_file_writer, workload="publish", source_directory=SOURCE,
                             destination_directory=DESTINATION, interval_s=0.005)
    with context.record_counters("publish"), run_workers(
            context, [[writer] * 12, [run_directory_publisher] * 4, [run_lister], [run_lister]]):
        for shard in shards:
            time.sleep(2 * PHASE_DURATION_S)
            with pause_nodes(context, context.cluster.wait_until_settled()[shard][:1]):
                time.sleep(PHASE_DURATION_S)
        network.drop_datagrams(10)
        time.sleep(PHASE_DURATION_S)
        network.remove_rules()
