"""Each fault once more, with the garbage queue, the trash, quotas and conditional writes in use."""

import random
import sys
from functools import partial

from ..history import DEFAULT_TIMEOUT_S
from .background import repartition_directory
from .conditional_writes import (create_conditional_trees, list_conditional_roots,
                                 run_conditional_client)
from .context import Context
from .faults import FAULTS, FaultInjector
from .garbage import drain_garbage, record_delay, record_owned_locations, run_collector
from .quotas import LIMITED_DIRECTORY, QuotaExperiment, record_quota_usages
from .trash import TRASH_PARENTS, run_trash_client
from .workers import SHORT_TIMEOUT_S, Worker, run_workers

COUNTED_DIRECTORIES = ("/removable", *TRASH_PARENTS)  # Nested quotas that are never reached.


def run_repartitioner(context: Context) -> None:
    for _ in context.generate_ticks(0.1):
        path = random.choice(list_conditional_roots(context.round_index.value))
        with context.record_interval("migrate", path):
            context.cluster.run_command("admin", "migrate", path, "--timeout", 2,
                                        "--to", random.choice(context.cluster.nodes))
        repartition_directory(context, random.choice((LIMITED_DIRECTORY, *COUNTED_DIRECTORIES)))


def list_feature_workers() -> list[list[Worker]]:
    timeouts_s = (DEFAULT_TIMEOUT_S, DEFAULT_TIMEOUT_S, SHORT_TIMEOUT_S)
    writers: list[Worker] = [partial(run_conditional_client, timeout_s=each) for each in timeouts_s]
    return [writers, writers, [partial(run_collector, timeout_s=each) for each in timeouts_s],
            [run_trash_client] * 2, [run_trash_client] * 2, [run_repartitioner]]


def record_feature_rounds(context: Context, injector: FaultInjector) -> None:
    cluster = context.cluster
    placement = cluster.wait_until_settled()
    cluster.run_command("garbage", "enable")
    client = context.open_client("setup", 30.0)
    for path in COUNTED_DIRECTORIES:
        client.call("mkdir", path)
        client.client.set_quota(path, entries=10**9)
    quota_experiment = QuotaExperiment(context)
    directories = [LIMITED_DIRECTORY, *COUNTED_DIRECTORIES]
    create_conditional_trees(context, client, 0)
    context.round_index.value = 0
    with run_workers(context, list_feature_workers()):
        for round_index, name in enumerate(FAULTS):
            print(f"features: {name}", file=sys.stderr)
            injector.inject_fault(name, placement)
            placement = cluster.wait_until_settled()
            quota_experiment.record_step()
            directories += list_conditional_roots(round_index)
            create_conditional_trees(context, client, round_index + 1)
            context.round_index.value = round_index + 1
    drain_garbage(context)
    record_delay(context)
    record_owned_locations(context)
    record_quota_usages(context, directories)
    with context.record_interval("admin_check", workload="recovery",
                                 details={"allowed_results": ["ok"]}):
        cluster.run_command("admin", "check")
