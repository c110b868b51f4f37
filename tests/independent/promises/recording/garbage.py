"""Collectors of the garbage queue."""

import random
import time

import ridgeway

from .cluster import RECOVERY_TIMEOUT_S
from .context import Context

DELAY_DIRECTORIES = ("/delay-restored", "/delay-released")
ACKNOWLEDGED_FRACTION = 0.8  # The other batches stand for a collector that crashed.
EMPTY_QUEUE_DURATION_S = 3.0  # Shards erase a removed tree in the background.


def collect_batch(context: Context, client: ridgeway.Client, limit: int) -> bool:
    """Returns whether the queue was empty."""
    with context.record_call("read_garbage", details={"objects": []}) as read:
        batch = client.read_garbage(limit=limit)
        read.details["objects"] = [object_id for _, object_id in batch.locations]
    if read.details["objects"] and random.random() < ACKNOWLEDGED_FRACTION:
        with context.record_call("acknowledge_garbage", details=read.details):
            client.acknowledge_garbage(batch)
    return read.result == "ok" and not read.details["objects"]


def run_collector(context: Context, timeout_s: float) -> None:
    client = ridgeway.Client(context.cluster.config, timeout=timeout_s)
    for _ in context.generate_ticks(0.02):
        collect_batch(context, client, random.choice((1, 20, 5000)))


def drain_garbage(context: Context) -> None:
    """Collects until the queue has stayed empty for EMPTY_QUEUE_DURATION_S, or a timeout."""
    client = ridgeway.Client(context.cluster.config)
    start = empty_since = time.monotonic()
    while time.monotonic() < min(empty_since + EMPTY_QUEUE_DURATION_S, start + RECOVERY_TIMEOUT_S):
        if not collect_batch(context, client, 50_000):
            empty_since = time.monotonic()
        time.sleep(0.02)


def record_delay(context: Context) -> None:
    """Deletes files during a delay, kills all nodes, and restores half of them from a backup."""
    cluster, backup = context.cluster, context.directory / "delay.backup"
    client = context.open_client("delay", 30.0)
    cluster.run_command("garbage", "enable", "--delay", 3600)
    with context.record_interval("garbage_delay") as delay:
        for directory in DELAY_DIRECTORIES:
            client.call("mkdir", directory)
            cluster.run_command("admin", "split", directory, "--fragments", 4)
        paths = [f"{directory}/{index}" for directory in DELAY_DIRECTORIES for index in range(100)]
        delay.details["objects"] = [client.call("create", path).token for path in paths]
        cluster.run_command("backup", backup)
        client.call_batch("delete", paths[::2], has_keys=False)
        for directory in DELAY_DIRECTORIES:
            client.call("remove_tree", directory, permanent=True)
        cluster.stop_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        drain_garbage(context)
        cluster.run_command("restore", backup, "--path", DELAY_DIRECTORIES[0])
    cluster.run_command("garbage", "enable", "--delay", 0)
    drain_garbage(context)


def record_owned_locations(context: Context) -> None:
    """Records the objects of all live and trashed files. No write may be in progress."""
    client = ridgeway.Client(context.cluster.config)
    with context.record_call("owned_locations") as operation:
        roots = ["/", *(tree.trash_path for tree in client.list_trash())]
        operation.details["objects"] = [location.object for root in roots
                                        for _, entry in client.walk(root)
                                        for location in entry.locations]
