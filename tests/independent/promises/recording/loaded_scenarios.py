"""Faults under a load that uses the whole request path, with all features in use."""

import itertools
import os
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from typing import Callable, Iterable, Iterator, Sequence

import ridgeway

from ..checking.datasets import DATASET_ROOT
from ..checking.loaded_catalog import count_swept_locations, select_before_last_fault_ends
from ..checking.scans import FLAT_ROOT
from ..history import DEFAULT_TIMEOUT_S, load_operations
from . import flat_workloads, replica_reads, snapshots
from .background import LARGE_FILE_DIRECTORY, run_repartitioner
from .change_feed import read_remaining_changes, run_feed_reader, start_reader_of_empty_namespace
from .client import convert_entry
from .cluster import RECOVERY_TIMEOUT_S, Cluster, ClusterError
from .context import RENAME_WRITER_COUNT, Context
from .coverage_marks import record_marks
from .datasets import run_dataset_client, run_sweeper
from .faults import DISK_FAULTS
from .garbage import collect_batch, record_owned_locations, run_collector
from .load import (HOT_READ_RATE, list_counter_samplers, remove_load_namespace, run_load,
                   wait_for_load)
from .loaded_faults import LOADED_SHARD, LoadedFaultInjector, is_fully_replicated
from .mounts import MOUNT_WORKERS, mount_directory
from .network import PrivateNetwork, join_reader_group
from .trash import TIMEOUT_S, TRASH_PARENTS, run_trash_client
from .tree_workload import create_trees, run_tree_client
from .workers import SHORT_TIMEOUT_S, Worker, run_workers

MUST_SUCCEED = {"allowed_results": ["ok"]}
RELAY_DIRECTORY = "/relay"
FORWARDED_ROOT = "/forwarded"  # Stays on LOADED_SHARD, since no repartitioner chooses it.
FORWARDED_DIRECTORY = f"{FORWARDED_ROOT}/files"
PREVIOUS_BUILD_VARIABLE = "RIDGEWAY_PREVIOUS_BUILD_DIRECTORY"
PREVIOUS_FEATURE_VERSION = 5

SHORT_FAULTS = ("kill_loaded_leader", "block_replicas_from_clients", "block_leader_from_clients",
                "pause_node", "partition_peers", "kill_all_nodes", "empty_disk")
COMMON_FAULTS = (*SHORT_FAULTS, "isolate_node", "drop_datagrams", "block_random_links",
                 "terminate_node", "restore_old_disk", "enable_balancer", "overlap_faults",
                 "corrupt_snapshots", "kill_node", "roll_back_disk", "corrupt_log")
FIVE_REPLICA_FAULTS = ("kill_two_nodes", *COMMON_FAULTS, "empty_two_disks")
ADDITIONAL_FAULTS = ("kill_loaded_leader", "pause_node")
MIXED_VERSION_FAULTS = ("kill_loaded_leader", "pause_node", "partition_peers", "empty_disk",
                        "drop_datagrams", "kill_all_nodes", "isolate_node", "overlap_faults")


def run_in_reader_group(context: Context, worker: Worker) -> None:
    join_reader_group()
    worker(context)


def list_basic_workers(context: Context) -> list[list[Worker]]:
    """Returns those that work at any feature version."""
    tree_clients: list[Worker] = [
        partial(run_tree_client, timeout_s=timeout_s)
        for timeout_s in (DEFAULT_TIMEOUT_S, DEFAULT_TIMEOUT_S, SHORT_TIMEOUT_S)]
    forwarded_writer = partial(
        flat_workloads.run_file_writer, workload="forwarded", source_directory=FORWARDED_DIRECTORY,
        destination_directory=FORWARDED_DIRECTORY, interval_s=0.05)
    return [
        [*tree_clients, run_trash_client],
        [partial(run_in_reader_group, worker=each) for each in (*tree_clients, forwarded_writer)],
        [partial(flat_workloads.run_rename_writer, writer_index=index,
                 timeout_s=SHORT_TIMEOUT_S if index % 2 else DEFAULT_TIMEOUT_S)
         for index in range(RENAME_WRITER_COUNT)] + [flat_workloads.run_rename_reader],
        [partial(replica_reads.run_updater, directory=RELAY_DIRECTORY),
         partial(run_collector, timeout_s=1.0), run_repartitioner],
        [partial(replica_reads.run_reader, directory=RELAY_DIRECTORY, timeout_s=0.1)],
        [snapshots.run_part_lister, snapshots.run_exporter],
        list_counter_samplers(context)]


def list_feature_workers() -> list[list[Worker]]:
    return [[run_dataset_client] * 2, MOUNT_WORKERS,
            [run_feed_reader, run_sweeper, snapshots.run_backups_in_parts]]


def create_namespace(context: Context) -> None:
    context.cluster.run_command("admin", "balancer", "off")
    context.cluster.run_command("garbage", "enable")
    client = context.open_client("setup", TIMEOUT_S)
    for path in ("/trees", FLAT_ROOT, *flat_workloads.FLAT_DIRECTORIES, FORWARDED_ROOT,
                 FORWARDED_DIRECTORY, flat_workloads.BATCH_DIRECTORY, LARGE_FILE_DIRECTORY,
                 "/removable", *TRASH_PARENTS, DATASET_ROOT):
        client.call("mkdir", path)
    replica_reads.create_files(context, RELAY_DIRECTORY, LOADED_SHARD)
    create_trees(context, client, 0)


def repeat_faults(names: Sequence[str], duration_s: float) -> Iterator[str]:
    """Yields each name once, and then repeats them until `duration_s` has passed."""
    deadline = time.monotonic() + duration_s
    yield from names
    yield from itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(names))


def record_rounds(context: Context, injector: LoadedFaultInjector, names: Iterable[str]) -> None:
    cluster, client = context.cluster, context.open_client("setup", TIMEOUT_S)
    for name in names:
        print(f"{context.directory.name}: {name}", file=sys.stderr)
        wait_for_load(context)
        placement = cluster.wait_for_status("fully replicated", is_fully_replicated)
        with (record_marks(context),
              context.record_interval("fault", name, workload="recovery", details=MUST_SUCCEED)):
            injector.inject_fault(name, placement)
        if name in DISK_FAULTS and name != "empty_disk":  # The node may have kept its id.
            cluster.wait_until_settled()
        cluster.wait_for_status("fully replicated", is_fully_replicated)
        create_trees(context, client, context.round_index.value + 1)


def repeat_faults_until_sweep_and_backup(context: Context) -> Iterator[str]:
    """Both need every shard, so all of them may have failed during the earlier faults."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    for name in itertools.cycle(ADDITIONAL_FAULTS):
        history = [each for kind in ("fault", "sweep", "backup_in_parts")
                   for each in load_operations(context.writer.path, kind)]
        if time.monotonic() > deadline or (
                count_swept_locations(history)
                and select_before_last_fault_ends(history, "backup_in_parts")):
            return
        yield name


def record_feature_rounds(context: Context, injector: LoadedFaultInjector,
                          names: Iterable[str], last_names: Sequence[str] = ()) -> None:
    with mount_directory(context), run_workers(context, list_feature_workers()):
        record_rounds(context, injector, itertools.chain(
            names, repeat_faults_until_sweep_and_backup(context), last_names))


def sweep_and_collect_all_garbage(context: Context) -> None:
    client = ridgeway.Client(context.cluster.config)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while True:
        status = context.cluster.run_command("garbage", "status")
        if not any(status[name] for name in (
                "location_count", "candidate_count", "erasing_shards", "unavailable_shards")):
            return
        if time.monotonic() > deadline:
            raise ClusterError(f"garbage remains after {RECOVERY_TIMEOUT_S} s: {status}")
        context.cluster.run_command("garbage", "sweep")
        collect_batch(context, client, 50_000)


def record_final_state(context: Context) -> None:
    """Reads the feed, then kills all nodes, so that the walks read what the disks have."""
    cluster = context.cluster
    remove_load_namespace(context)
    sweep_and_collect_all_garbage(context)
    read_remaining_changes(context)
    cluster.stop_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_status("fully replicated", is_fully_replicated)
    client = ridgeway.Client(cluster.config, timeout=TIMEOUT_S)
    with context.record_interval("final_walk", "/", workload="final") as walk:
        walk.entries = snapshots.walk_without_load(client)
    with context.record_interval("final_trash") as trash:
        for tree in client.list_trash():
            trash.entries += [(tree.trash_path, convert_entry(client.lookup(tree.trash_path))),
                              *snapshots.walk_without_load(client, tree.trash_path)]
    record_owned_locations(context)
    with context.record_interval("admin_check", workload="recovery",
                                 details=MUST_SUCCEED) as check:
        if not (report := cluster.run_command("admin", "check"))["ok"]:
            check.result = str(report)
    with context.record_interval("events") as operation:
        operation.details["events"] = cluster.run_command("admin", "events", "--limit", 4096)
    if not snapshots.write_backup(context, "backup-final", "/"):
        raise ClusterError("the final backup failed")


def record_loaded_scenario(context: Context, network: PrivateNetwork, duration_s: float, seed: int,
                           faults: Sequence[str], last_faults: Sequence[str] = (),
                           replica_count: int = 3) -> None:
    context.cluster = cluster = Cluster(context.cluster.directory, replica_count + 2,
                                        ("--threads", 2, "--replicas", replica_count))
    context.writes_attributes = True
    with cluster:
        cluster.restart_with_setting("hot_read_rate", HOT_READ_RATE)
        cluster.wait_until_settled()
        cluster.run_command("changes", "enable")
        start_reader_of_empty_namespace(context)
        create_namespace(context)
        with run_workers(context, [[run_load], *list_basic_workers(context)]):
            record_feature_rounds(context, LoadedFaultInjector(context, network, seed),
                                  repeat_faults(faults, duration_s), last_faults)
        record_final_state(context)
    snapshots.record_restored_backups(context)


def run_previous_clients(context: Context, build_directory: Path) -> None:
    python_path = f"{build_directory}/python:{os.environ['PYTHONPATH']}"
    subprocess.run([sys.executable, "-m", f"{__package__}.previous_clients", context.directory],
                   env={**os.environ, "PYTHONPATH": python_path}, check=True)


def record_held_version(context: Context) -> None:
    with context.record_interval("feature_version", workload="upgrade", details={
            "allowed_results": [str(PREVIOUS_FEATURE_VERSION)]}) as operation:
        operation.result = str(context.cluster.run_command("status")["feature_version"])


def record_upgrade_scenario(context: Context, network: PrivateNetwork, _: float, seed: int) -> None:
    """Rolls forward under a hold, back, and forward again. Clients of both releases run."""
    build_directory = Path(os.environ[PREVIOUS_BUILD_VARIABLE]).resolve()
    prefix = f"{build_directory}/bin/"
    context.cluster = cluster = Cluster(context.cluster.directory, 5, program_prefix=prefix)
    injector = LoadedFaultInjector(context, network, seed, prefix)
    faults = itertools.cycle(MIXED_VERSION_FAULTS)
    with cluster:
        cluster.wait_until_settled()
        create_namespace(context)
        cluster.run_command("admin", "upgrade", "hold")
        with run_workers(context, [
                [partial(run_load, program_prefixes=(prefix, ""))], *list_basic_workers(context),
                [partial(run_previous_clients, build_directory=build_directory)]]):
            for step in ("upgrade_node", "downgrade_node", "upgrade_node"):
                record_rounds(context, injector,
                              (name for _ in cluster.nodes for name in (step, next(faults))))
                record_held_version(context)
            record_rounds(context, injector, ["raise_feature_version"])
            cluster.wait_for_status("upgraded", lambda status: all(
                (each["feature_version"] or 0) > PREVIOUS_FEATURE_VERSION
                for each in (status, *status["shards"])))
            cluster.run_command("changes", "enable")
            record_feature_rounds(context, injector, SHORT_FAULTS[:5])
        record_final_state(context)
    snapshots.record_restored_backups(context)


LOADED_SCENARIOS: dict[str, Callable[[Context, PrivateNetwork, float, int], None]] = {
    "short": partial(record_loaded_scenario, faults=SHORT_FAULTS),
    "loaded": partial(record_loaded_scenario, faults=COMMON_FAULTS,
                      last_faults=["drop_packets_of_host"]),
    "five-replicas": partial(record_loaded_scenario, faults=FIVE_REPLICA_FAULTS, replica_count=5),
    "upgrade": record_upgrade_scenario}
