"""Bursts of writes that make a shard split their directory, with a fault during each split."""

import time
from functools import partial
from typing import Callable

from ..checking.scans import FLAT_ROOT
from ..history import Operation
from .context import Context
from .flat_workloads import run_file_writer
from .network import PrivateNetwork
from .probes import create_directory_on_shard
from .sessions import pause_nodes
from .workers import Worker, run_workers

WRITE_CAPACITY = 1333  # Makes a directory hot at about 330 writes a second.
SPLIT_TIMEOUT_S = 6
FAULT_DURATION_S = 0.6


def kill_leader(context: Context, _: PrivateNetwork, replicas: list[int]) -> None:
    context.cluster.stop_nodes(replicas[:1])
    context.cluster.start_nodes(replicas[:1])


def kill_replicas(context: Context, _: PrivateNetwork, replicas: list[int]) -> None:
    context.cluster.stop_nodes(replicas)
    context.cluster.start_nodes(replicas)


def pause_leader(context: Context, network: PrivateNetwork, replicas: list[int]) -> None:
    with pause_nodes(context, replicas[:1]):
        network.remove_rules()
        time.sleep(FAULT_DURATION_S)


def kill_destinations(context: Context, network: PrivateNetwork, replicas: list[int]) -> None:
    kill_replicas(context, network, sorted(set(context.cluster.nodes) - set(replicas)))


def exceed_handover_timeout(*_: object) -> None:
    time.sleep(FAULT_DURATION_S)


def deliver_late_replies(_: Context, network: PrivateNetwork, __: list[int]) -> None:
    network.remove_rules()


FAULTS: list[Callable[[Context, PrivateNetwork, list[int]], None]] = [
    deliver_late_replies, kill_leader, pause_leader, exceed_handover_timeout, kill_destinations,
    kill_replicas]


def wait_for_split(context: Context, leader: int, initial_count: float) -> int:
    """Returns the open transactions on `leader` after its next split, or 0 after a timeout."""
    deadline = time.monotonic() + SPLIT_TIMEOUT_S
    while time.monotonic() < deadline:
        metrics = context.cluster.read_metrics([leader])
        if metrics["splits_total"] > initial_count and metrics["open_transactions"]:
            return int(metrics["open_transactions"])
        time.sleep(0.005)
    return 0


def record_hot_splits(context: Context, network: PrivateNetwork) -> None:
    """The source gets no reply from one node, so a handover is still open when the fault starts."""
    cluster = context.cluster
    cluster.restart_with_setting("balancer_write_capacity", WRITE_CAPACITY)
    directories = [f"{FLAT_ROOT}/hot-{inject_fault.__name__}" for inject_fault in FAULTS]
    for index, (directory, inject_fault) in enumerate(zip(directories, FAULTS)):
        shard = cluster.nodes[index % len(cluster.nodes)]
        cluster.wait_until_settled()
        create_directory_on_shard(context, directory, shard)
        replicas = cluster.wait_until_settled()[shard]
        split_count = cluster.read_metrics(replicas[:1])["splits_total"]
        writer: Worker = partial(run_file_writer, workload="hot_split", source_directory=directory,
                                 destination_directory=directory, interval_s=0.005)
        network.block_links([(min(set(cluster.nodes) - set(replicas)), replicas[0])])
        with run_workers(context, [[writer] * 12] * 2):
            open_count = wait_for_split(context, replicas[0], split_count)
            inject_fault(context, network, replicas)
            network.remove_rules()
            time.sleep(1.0)
        context.writer.append(Operation("split_fault", directory,
                                        details={"open_transactions": open_count}))
        cluster.wait_until_settled()
        for event in cluster.run_command("admin", "events", "--kind", "split"):
            if f'"{directory}"' in event["description"] and "which moved" in event["description"]:
                context.writer.append(Operation("one_step_split", directory, details=event))
    kill_replicas(context, network, cluster.nodes)
    cluster.wait_until_settled()
    for directory in directories:
        context.open_client("hot_split").record_listing(directory)
    with context.record_interval("admin_check", workload="recovery",
                                 details={"allowed_results": ["ok"]}):
        cluster.run_command("admin", "check")
