"""`admin recover-shard` from a replica that missed writes, renames and migrations."""

import random
import shutil
import time
from functools import partial
from typing import Any

from .client import generate_token
from .cluster import CommandError
from .context import Context
from .garbage import drain_garbage, run_collector
from .probes import create_directory_on_shard
from .workers import Worker, run_workers

PHASE_DURATION_S = 1.5
MUST_SUCCEED = {"allowed_results": ["ok"]}


def run_writer(context: Context, directories: list[str]) -> None:
    """Creates, renames and deletes each file, and stops at a random step or at an error."""
    client = context.open_client("lost_majority", 1.0)
    for _ in context.generate_ticks(0.01):
        source, destination = (f"{each}/{generate_token():x}"
                               for each in random.sample(directories, 2))
        steps = [("create", source, ""), ("rename", source, destination),
                 ("delete", destination, "")]
        for kind, path, new_path in steps[:random.randint(1, len(steps))]:
            if client.call(kind, path, destination=new_path, file=source).result != "ok":
                break


def record_refusal(context: Context, shard: int) -> None:
    with context.record_interval("recover_with_majority", workload="recover_shard",
                                 details={"allowed_results": ["refused"]}) as operation:
        try:
            context.cluster.run_command("admin", "recover-shard", shard, "--accept-data-loss")
        except CommandError as error:
            operation.result = "refused" if "invalid_argument" in str(error) else str(error)


def recover_groups(context: Context, groups: list[int]) -> Any:
    """Returns the report. Accepts freed data only if the command has found such files."""
    recover = partial(context.cluster.run_command, "admin", "recover-shard", *groups,
                      "--accept-data-loss")
    try:
        return recover()
    except CommandError as error:
        if "the report names as data_freed" not in str(error):
            raise
    report = recover("--accept-freed-data")
    if all(finding["kind"] != "data_freed" for finding in report["findings"]):
        raise CommandError(f"the recovery needed --accept-freed-data, but names no file: {report}")
    return report


def replace_nodes(context: Context, nodes: list[int]) -> None:
    """The first node starts with an empty disk. The second keeps its disk, so it must exit once."""
    cluster = context.cluster
    shutil.rmtree(cluster.get_data_directory(nodes[0]))
    cluster.start_nodes(nodes)
    cluster.wait_for_exit(nodes[1])
    cluster.start_nodes(nodes[1:])
    cluster.wait_until_settled()


def record_lost_majority(context: Context, root: str, generator: random.Random,
                         loses_controller: bool) -> None:
    cluster = context.cluster
    placement = cluster.wait_until_settled()

    def list_lost_groups(nodes: list[int]) -> list[int]:
        return [group for group, replicas in placement.items() if set(nodes) <= set(replicas)]

    choices = [(shard, survivor, [node for node in placement[shard] if node != survivor])
               for shard in cluster.nodes for survivor in placement[shard]]
    generator.shuffle(choices)
    shard, survivor, lost_nodes = max(
        choices, key=lambda choice: (0 in list_lost_groups(choice[2])) == loses_controller)
    lost_groups = list_lost_groups(lost_nodes)
    intact_shard = generator.choice([each for each in cluster.nodes if each not in lost_groups])
    outgoing, incoming = f"{root}/outgoing", f"{root}/incoming"
    shards = {outgoing: shard, incoming: intact_shard,
              **{f"{root}/{each}": each for each in cluster.nodes}}
    context.open_client("setup").call("mkdir", root)
    for directory, owner in shards.items():
        create_directory_on_shard(context, directory, owner)
    record_refusal(context, shard)
    writer: Worker = partial(run_writer, directories=list(shards))
    with run_workers(context, [[writer] * 4, [partial(run_collector, timeout_s=1.0)]]):
        time.sleep(2 * PHASE_DURATION_S)
        with context.record_interval("lost_interval", root, details={
                "lost_directories": [incoming, *(f"{root}/{each}" for each in lost_groups)],
                "incoming_directory": incoming}):
            cluster.stop_nodes([survivor])
            time.sleep(PHASE_DURATION_S)
            cluster.run_command("admin", "migrate", outgoing, "--to", intact_shard)
            cluster.run_command("admin", "migrate", incoming, "--to", shard)
            cluster.stop_nodes(lost_nodes)
        cluster.start_nodes([survivor])
        time.sleep(PHASE_DURATION_S)
        with context.record_interval("recover_shard", root, workload="recover_shard",
                                     details={**MUST_SUCCEED, "groups": lost_groups}) as operation:
            operation.details["output"] = recover_groups(context, lost_groups)
        client = context.open_client("recover_shard")
        for directory in shards:
            client.call("create", f"{directory}/after-recovery", allowed_results=["ok"])
        time.sleep(PHASE_DURATION_S)
    replace_nodes(context, lost_nodes)
    drain_garbage(context)
    context.open_client("final").record_walk("recovered_walk", root)
    with context.record_interval("admin_check", workload="recover_shard", details=MUST_SUCCEED):
        cluster.run_command("admin", "check")


def record_lost_majorities(context: Context, seed: int) -> None:
    """The balancer must be off, and the garbage queue on."""
    generator = random.Random(seed)
    for index, loses_controller in enumerate((False, True)):
        record_lost_majority(context, f"/lost-majority-{index}", generator, loses_controller)
