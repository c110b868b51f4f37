"""Migrations whose destination's leader is paused at a random step."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..checking.scans import FLAT_ROOT
from .background import run_stall_monitor
from .client import generate_token
from .context import Context
from .probes import create_directory_on_shard
from .sessions import pause_nodes
from .workers import Worker, run_workers

PAUSE_DURATION_S = 1.2


def run_writer(context: Context, directory: str) -> None:
    client = context.open_client("paused_destination")
    client.client.lookup(directory)
    for _ in context.generate_ticks(0.01):
        key = f"{generate_token():x}"
        client.call("create", f"{directory}/{key}", key)


def record_paused_destination(context: Context, destination: int) -> None:
    cluster = context.cluster
    placement = cluster.wait_until_serving()
    leader = placement[destination][0]
    source = min((each for each in cluster.nodes if each != destination),
                 key=lambda each: (leader in placement[each], leader == placement[each][0]))
    directory = f"{FLAT_ROOT}/paused-destination-{destination}"
    start = time.monotonic()
    create_directory_on_shard(context, directory, source)
    migration_duration_s = time.monotonic() - start
    writer: Worker = partial(run_writer, directory=directory)
    with run_workers(context, [[writer] * 4, [run_stall_monitor]]), ThreadPoolExecutor() as pool:
        time.sleep(0.5)
        migration = pool.submit(cluster.run_command, "admin", "migrate", directory,
                                "--to", destination, "--timeout", 5)
        time.sleep(random.uniform(0, migration_duration_s))
        with pause_nodes(context, [leader]), context.record_interval(
                "paused_destination", directory, result="too_late" if migration.done() else "ok"):
            time.sleep(PAUSE_DURATION_S)
    context.open_client("paused_destination").record_listing(directory)


def record_paused_destinations(context: Context) -> None:
    for destination in context.cluster.nodes:
        record_paused_destination(context, destination)
    context.cluster.wait_until_serving()
