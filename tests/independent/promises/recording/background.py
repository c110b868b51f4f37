"""Repartitioning, backups, log growth, and the control that measures the machine's stalls."""

import os
import random
import time
from contextlib import suppress

import ridgeway

from ..checking.scans import FLAT_ROOT
from ..history import MILLISECOND_NS, Operation
from .backup_file import read_backup
from .context import Context
from .flat_workloads import FLAT_DIRECTORIES
from .tree_workload import DIRECTORY_NAMES, TREE_COUNT, choose_path, get_tree_root

MIN_RECORDED_STALL_NS = 20 * MILLISECOND_NS
LARGE_FILE_DIRECTORY = "/large-files"


def repartition_directory(context: Context, path: str) -> None:
    kind, *options = random.choice([
        ("migrate", "--to", random.choice(context.cluster.nodes)),
        ("migrate", "--to", random.choice(context.cluster.nodes)),
        ("split", "--fragments", random.randint(2, 5)), ("merge",)])
    with context.record_interval(str(kind), path):
        context.cluster.run_command("admin", kind, path, *options, "--timeout", 2)


def run_repartitioner(context: Context) -> None:
    for _ in context.generate_ticks(0.1):
        root = get_tree_root(context.round_index.value, random.randrange(TREE_COUNT))
        path = random.choice([*random.sample(FLAT_DIRECTORIES, 3), root,
                              *(choose_path(root, DIRECTORY_NAMES) for _ in range(2)),
                              random.choice((FLAT_ROOT, LARGE_FILE_DIRECTORY))])
        repartition_directory(context, path)


def run_backups(context: Context) -> None:
    path = context.directory / "periodic.backup"
    for _ in context.generate_ticks(9.0):
        if context.are_backups_enabled.value and not context.is_stopping.value:
            with context.record_interval("backup", "/") as operation:
                context.cluster.run_command("backup", path, "--timeout", 5)
                operation.returned_ns = time.monotonic_ns()
                operation.entries = read_backup(path)
                path.unlink()


def run_log_filler(context: Context) -> None:
    """Writes 2 MB of log a second, unrecorded, so that replicas snapshot and compact."""
    client = ridgeway.Client(context.cluster.config, timeout=1.0)
    locations = [(server, 2**63 + server) for server in range(1000)]
    for tick in context.generate_ticks(0.05):
        paths = [f"{LARGE_FILE_DIRECTORY}/{tick}-{index}" for index in range(10)]
        with suppress(ridgeway.UnavailableError):
            client.create_many([(path, tick * 10 + index, [(0, tick * 10 + index), *locations])
                                for index, path in enumerate(paths)])
            client.delete_many(paths)


def run_stall_monitor(context: Context) -> None:
    """Records each time that a short sleep, or a synced write to the nodes' disk, is slow."""
    descriptor = os.open(context.directory / "stall-monitor", os.O_WRONLY | os.O_CREAT, 0o600)
    while not context.is_stopping.value:
        start_ns = time.monotonic_ns()
        time.sleep(0.005)
        os.pwrite(descriptor, bytes(4096), 0)
        os.fdatasync(descriptor)
        end_ns = time.monotonic_ns()
        if end_ns - start_ns > MIN_RECORDED_STALL_NS:
            context.writer.append(Operation("stall", "", start_ns, end_ns))
