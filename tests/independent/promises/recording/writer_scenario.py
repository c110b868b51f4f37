"""Imports, fsspec writers and mounts, while nodes fail and lose their unsynced writes."""

import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from ..checking.imports import IMPORTED_ROOT
from ..checking.mounts import MOUNTED_ROOT
from ..checking.scans import FLAT_ROOT
from . import fsspec_files, mounts
from .cluster import Cluster
from .context import RENAME_WRITER_COUNT, Context
from .disks import Disk, create_disk, enter_private_mount_namespace
from .faults import FaultInjector
from .flat_workloads import FLAT_DIRECTORIES, run_rename_writer
from .garbage import record_owned_locations, run_collector
from .imports import run_importer
from .loaded_scenarios import MUST_SUCCEED, repeat_faults, sweep_and_collect_all_garbage
from .network import PrivateNetwork
from .trash import TIMEOUT_S
from .workers import Worker, run_workers

FAULTS = ("lose_power_everywhere", "partition_peers", "lose_power_on_two_nodes", "pause_node",
          "lose_power_everywhere", "drop_datagrams", "lose_power_everywhere")
DIRECT_IO_NODES = (4, 5)
WORK_BETWEEN_FAULTS_S = 1.5


class PowerFaultInjector(FaultInjector):
    def __init__(self, context: Context, network: PrivateNetwork, seed: int,
                 disks: dict[int, Disk]) -> None:
        super().__init__(context, network, seed)
        self._disks = disks

    def _lose_power(self, nodes: list[int]) -> None:
        self._cluster.stop_nodes(nodes)
        for node in nodes:
            self._disks[node].lose_unsynced_writes()
        self._cluster.start_nodes(nodes)

    def _lose_power_everywhere(self) -> None:
        self._lose_power(self._cluster.nodes)

    def _lose_power_on_two_nodes(self) -> None:
        self._lose_power(self._choose_replicas()[:2])


def bootstrap_on_disks(cluster: Cluster, image_directory: Path,
                       stack: ExitStack) -> dict[int, Disk]:
    """Returns the disk of each node's data directory. `stack` unmounts them."""
    cluster.create_directory()
    disks = {}
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_data_directory(node))
        disks[node] = stack.enter_context(create_disk(
            image_directory / f"node-{node}", cluster.get_data_directory(node),
            allows_direct_io=node in DIRECT_IO_NODES))
    subprocess.run(["ridgewayd", "--config", cluster.directory / "node-1" / "node.toml",
                    "--bootstrap", "--initial-nodes", str(len(cluster.nodes))], check=True)
    return disks


def list_writers() -> list[list[Worker]]:
    return [mounts.MOUNT_WORKERS, fsspec_files.FSSPEC_WORKERS,
            [run_importer, partial(run_collector, timeout_s=1.0)],
            [partial(run_rename_writer, writer_index=index, timeout_s=TIMEOUT_S)
             for index in range(RENAME_WRITER_COUNT)]]


def create_namespace(context: Context) -> None:
    context.cluster.run_command("garbage", "enable", "--delay", 0)
    client = context.open_client("setup", TIMEOUT_S)
    for path in (FLAT_ROOT, *FLAT_DIRECTORIES, IMPORTED_ROOT):
        client.call("mkdir", path)
    for path in (FLAT_ROOT, IMPORTED_ROOT):
        context.cluster.run_command("admin", "split", path, "--fragments", 5)
    fsspec_files.create_fsspec_files(context)


def record_fault(context: Context, injector: FaultInjector, name: str) -> None:
    print(f"writers: {name}", file=sys.stderr)
    placement = context.cluster.wait_until_serving()
    with context.record_interval("fault", name, workload="recovery", details=MUST_SUCCEED):
        injector.inject_fault(name, placement)
    context.cluster.wait_until_serving()


def record_final_state(context: Context) -> None:
    client = context.open_client("final", TIMEOUT_S)
    client.record_walk("final_walk", FLAT_ROOT)
    client.record_walk("imported_walk", IMPORTED_ROOT)
    fsspec_files.record_final_contents(context, fsspec_files.STORE_NAME, fsspec_files.FSSPEC_ROOT,
                                       "fsspec", fsspec_files.WORKLOAD)
    fsspec_files.record_final_contents(context, mounts.STORE_NAME, MOUNTED_ROOT, "mount", "mount")
    sweep_and_collect_all_garbage(context)
    record_owned_locations(context)
    with context.record_interval("admin_check", workload="recovery", details=MUST_SUCCEED):
        context.cluster.run_command("admin", "check")


def record_writer_scenario(context: Context, network: PrivateNetwork, duration_s: float,
                           seed: int) -> None:
    """At the end, the object stores lose power too.

    Each has its own disk, since a sync of any file also stores the other files of a disk.
    """
    enter_private_mount_namespace()
    cluster, image_directory = context.cluster, context.directory / "images-of-cluster"
    image_directory.mkdir()
    with ExitStack() as stack:
        store_disks = [
            stack.enter_context(create_disk(image_directory / name, context.directory / name))
            for name in (mounts.STORE_NAME, fsspec_files.STORE_NAME)]
        injector = PowerFaultInjector(context, network, seed,
                                      bootstrap_on_disks(cluster, image_directory, stack))
        stack.enter_context(cluster).wait_until_settled()
        create_namespace(context)
        with mounts.mount_directory(context), run_workers(context, list_writers()):
            time.sleep(WORK_BETWEEN_FAULTS_S)
            for name in repeat_faults(FAULTS, duration_s):
                record_fault(context, injector, name)
                time.sleep(WORK_BETWEEN_FAULTS_S)
        for disk in store_disks:
            disk.lose_unsynced_writes()
        record_fault(context, injector, "lose_power_everywhere")
        record_final_state(context)
