"""Makes the nodes of a MixedCluster write and send snapshots, as their logs then prove."""

from __future__ import annotations

import random
import re
import shutil
from collections.abc import Sequence

import ridgeway

from local_cluster import wait_until
from mixed_cluster import MixedCluster
from release_fixture import INCOMPRESSIBLE_LOCATIONS

CONTROLLER_GROUP = 0
# A rename of this directory logs the long routes below it in the controller.
ROUTES_DIRECTORY = "/filler-routes"


def get_group_ids(cluster: MixedCluster) -> set[int]:
    return set(range(cluster.node_count + 1))


def get_filler_locations(shard: int) -> list[tuple[int, int]]:
    return [(shard, object_id) for _, object_id in INCOMPRESSIBLE_LOCATIONS]


def create_filler_entries(cluster: MixedCluster) -> None:
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for shard in get_group_ids(cluster) - {CONTROLLER_GROUP}:
            client.mkdir(f"/filler-{shard}")
            client.create(f"/filler-{shard}/file", locations=get_filler_locations(shard))
        names = [random.Random(depth).randbytes(127).hex() for depth in range(15)]
        long_path = "/".join([ROUTES_DIRECTORY, *names])
        client.mkdir(long_path, parents=True)
    cluster.run("admin", "split", long_path, "--fragments", 64, "--timeout", 60)


def fill_log(client: ridgeway.Client, group: int) -> None:
    if group == CONTROLLER_GROUP:
        client.rename(ROUTES_DIRECTORY, f"{ROUTES_DIRECTORY}.renamed")
        client.rename(f"{ROUTES_DIRECTORY}.renamed", ROUTES_DIRECTORY)
        return
    update = (f"/filler-{group}/file", {"locations": get_filler_locations(group)})
    assert not any(isinstance(result, OSError) for result in client.update_many([update] * 100))


class LogWatcher:
    """Searches what some nodes log after its creation."""

    def __init__(self, cluster: MixedCluster, numbers: Sequence[int]) -> None:
        self._offsets = {path: path.stat().st_size for path in map(cluster.get_log_path, numbers)}

    def find_groups(self, event: str, suffix_pattern: str = "") -> set[int]:
        return {int(group) for path, offset in self._offsets.items()
                for group in re.findall(rf"event={event} group=(\d+) {suffix_pattern}",
                                        path.read_bytes()[offset:].decode())}


def force_snapshots(cluster: MixedCluster, failure_domains: Sequence[Sequence[int]]) -> None:
    """Fills the logs until each of the failure domains has written a snapshot of each group."""
    def fill_logs() -> bool:
        remaining_groups: set[int] = set()
        for watcher in watchers:
            remaining_groups |= get_group_ids(cluster) - watcher.find_groups("snapshot_written")
        for group in remaining_groups:
            fill_log(client, group)
        return not remaining_groups

    cluster.run("admin", "balancer", "off")  # It could move a filler file to another shard.
    for shard in get_group_ids(cluster) - {CONTROLLER_GROUP}:
        cluster.run("admin", "migrate", f"/filler-{shard}", "--to", shard, "--timeout", 60)
    watchers = [LogWatcher(cluster, numbers) for numbers in failure_domains]
    with ridgeway.Client(cluster.config_path, timeout=120) as client:
        wait_until(fill_logs, "each group has new snapshots", timeout_s=300)
    cluster.run("admin", "balancer", "on")


def replace_disks(cluster: MixedCluster, numbers: Sequence[int]) -> set[int]:
    """Returns the groups whose snapshots the nodes have received from the other release."""
    senders = LogWatcher(cluster, [number for number, release in cluster.releases.items()
                                   if release != cluster.releases[numbers[0]]])
    cluster.stop_nodes(*numbers)
    for number in numbers:
        shutil.rmtree(cluster.get_node_directory(number) / "data")
    cluster.start_nodes(numbers)
    cluster.wait_until_settled()
    node_ids = "|".join(str(cluster.get_node_id(number)) for number in numbers)
    return senders.find_groups("sending_snapshot", rf".*peer=(?:{node_ids})\b")
