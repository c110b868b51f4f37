"""The phases of a run."""

import itertools
import multiprocessing
import os
import random
import sys
import time
import traceback
from pathlib import Path
from typing import Callable, Sequence

from .background import LARGE_FILE_DIRECTORY
from .client import RecordingClient
from .cluster import Cluster, ClusterError, CommandError
from .context import Context
from .faults import DISK_FAULTS, FAULTS, FaultInjector
from .feature_rounds import record_feature_rounds
from .flat_workloads import BATCH_DIRECTORY, FLAT_DIRECTORIES
from .grants import GRANT_DIRECTORIES, issue_credentials, record_revocation
from .host_cache import record_host_cache
from .hot_splits import record_hot_splits
from .isolation import IsolationExperiment
from .loaded_scenarios import LOADED_SCENARIOS
from .long_paths import create_long_path
from .lost_majority import record_lost_majorities
from .network import PrivateNetwork
from .overload import record_overloaded_migrations
from .paused_destination import record_paused_destinations
from .probes import get_probe_directory
from .publishing import record_publishing
from .replica_reads import record_follower_reads, record_relayed_reads
from .retries import RetryExperiment
from .root_changes import record_root_changes
from .sessions import record_fsspec_without_majority, record_key_rotation, record_paused_seeds
from .tree_workload import create_trees
from .workers import list_process_workers, run_workers
from .writer_scenario import record_writer_scenario

CLUSTER_SIZE = 5
MAX_CLUSTER_SIZE = 7
CORES_PER_SCENARIO = 6
MUST_SUCCEED = {"allowed_results": ["ok"]}


def create_directories(context: Context, client: RecordingClient) -> None:
    for path in ("/trees", "/flat", *FLAT_DIRECTORIES, BATCH_DIRECTORY, LARGE_FILE_DIRECTORY):
        client.call("mkdir", path)
    for path in (*GRANT_DIRECTORIES, *map(get_probe_directory, context.cluster.nodes)):
        client.call("mkdir", path)
        client.call("create", f"{path}/file")


def record_fault_rounds(context: Context, injector: FaultInjector, duration_s: float) -> None:
    """Injects each fault once, and then repeats them until `duration_s` has passed."""
    placement = context.cluster.wait_until_settled()
    client = context.open_client("setup", 30.0)
    create_directories(context, client)
    create_trees(context, client, 0)
    issue_credentials(context)
    start = time.monotonic()
    with run_workers(context, list_process_workers()):
        for round_index, name in enumerate(itertools.cycle(FAULTS), start=1):
            print(f"{time.monotonic() - start:5.0f} s: {name}", file=sys.stderr)
            with context.record_interval("fault", name, workload="recovery", details=MUST_SUCCEED):
                injector.inject_fault(name, placement)
            with context.record_interval("settle", name, details=MUST_SUCCEED, result="failed",
                                         workload="disk" if name in DISK_FAULTS else "recovery"
                                         ) as operation:
                placement = context.cluster.wait_until_settled()
                operation.result = "ok"
            create_trees(context, client, round_index)
            if round_index >= len(FAULTS) and time.monotonic() - start >= duration_s:
                break
            time.sleep(0.5)


def record_final_state(context: Context) -> None:
    cluster = context.cluster
    context.open_client("final").record_walk("final_walk", "/")
    with context.record_interval("admin_check", workload="recovery", details=MUST_SUCCEED):
        cluster.run_command("admin", "check")
    with context.record_interval("events") as operation:
        operation.details["events"] = cluster.run_command("admin", "events", "--limit", 4096)
    cluster.run_command("backup", context.directory / "final.backup")


def record_client_experiments(context: Context, network: PrivateNetwork) -> None:
    context.cluster.wait_until_settled()
    record_root_changes(context)
    RetryExperiment(context, network).record_rounds()
    record_key_rotation(context)
    record_paused_seeds(context)
    record_fsspec_without_majority(context)


def record_load_experiments(context: Context, network: PrivateNetwork) -> None:
    context.cluster.wait_until_settled()
    context.cluster.run_command("admin", "balancer", "off")  # Keeps each directory on its shard.
    record_follower_reads(context, network)
    record_relayed_reads(context, network)
    record_publishing(context, network)
    record_host_cache(context)
    record_overloaded_migrations(context)
    context.cluster.run_command("admin", "balancer", "on")
    record_hot_splits(context, network)


def record_restore(context: Context) -> None:
    with Cluster(context.directory / "restored-cluster", 3) as cluster:
        cluster.wait_until_settled()
        cluster.run_command("restore", context.directory / "final.backup")
        RecordingClient(cluster.config, context.writer, "final").record_walk("restored_walk", "/")


def record_core_scenario(context: Context, network: PrivateNetwork, duration_s: float,
                         seed: int) -> None:
    with context.cluster:
        record_fault_rounds(context, FaultInjector(context, network, seed), duration_s)
        create_long_path(context)
        record_revocation(context)  # Also kills all nodes, so the walk reads the disks.
        record_final_state(context)
        IsolationExperiment(context).record_windows()
        record_client_experiments(context, network)
        record_load_experiments(context, network)
    record_restore(context)


def record_feature_scenario(context: Context, network: PrivateNetwork, _: float, seed: int) -> None:
    with context.cluster:
        context.cluster.wait_until_settled()
        context.cluster.run_command("admin", "balancer", "off")  # A split makes a quota inexact.
        create_directories(context, context.open_client("setup", 30.0))
        record_paused_destinations(context)
        record_feature_rounds(context, FaultInjector(context, network, seed))
        record_lost_majorities(context, seed)


SCENARIOS: dict[str, Callable[[Context, PrivateNetwork, float, int], None]] = {
    "core": record_core_scenario, "features": record_feature_scenario,
    "writers": record_writer_scenario, **LOADED_SCENARIOS}


def record_history(directory: Path, cores: list[int], spare_cores: list[int], duration_s: float,
                   seed: int) -> None:
    """Runs the scenario `directory.name`. A run that aborts is recorded as a failed recovery."""
    os.sched_setaffinity(0, cores)
    directory.mkdir(mode=0o700)
    os.environ["RIDGEWAY_CACHE_DIRECTORY"] = str(directory)
    network = PrivateNetwork(MAX_CLUSTER_SIZE)
    context = Context(directory, Cluster(directory / "cluster", CLUSTER_SIZE), spare_cores)
    with context.record_interval("run", workload="recovery", details=MUST_SUCCEED,
                                 result="aborted") as run:
        try:
            SCENARIOS[directory.name](context, network, duration_s, seed)
            run.result = "ok"
        except (ClusterError, CommandError, OSError) as error:
            traceback.print_exc()
            run.result = repr(error)


def record_histories(directory: Path, names: Sequence[str], duration_s: float, seed: int) -> None:
    """Runs the scenarios in parallel, each with its own cluster and subdirectory."""
    cores = list(os.sched_getaffinity(0))
    random.shuffle(cores)
    core_cycle = itertools.cycle(cores)
    spare_cores = cores[len(names) * CORES_PER_SCENARIO:]
    processes = [multiprocessing.Process(target=record_history, args=(
        directory / name, list(itertools.islice(core_cycle, CORES_PER_SCENARIO)), spare_cores,
        duration_s, seed)) for name in names]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(statuses := [process.exitcode for process in processes]):
        raise ChildProcessError(f"the scenarios exited with the statuses {statuses}")
