"""The time that a node needs to catch up after a crash, and after the loss of its disk."""

import os
import re
import shutil
import signal
import time
import urllib.request
from typing import Any

from .cluster import Cluster, Rows

POLL_INTERVAL_S = 0.05
TIMEOUT_S = 120
RESTART_COUNT = 3


def read_replica_metric(node: Any, name: str) -> dict[str, float]:
    """Returns the value for each set of labels, or nothing while the node does not answer."""
    try:
        with urllib.request.urlopen(node["metrics_url"], timeout=1) as response:
            text = response.read().decode()
    except OSError:
        return {}
    return {labels: float(value)
            for labels, value in re.findall(rf"^\w+_{name}(\S+) (\S+)$", text, re.MULTILINE)}


def has_caught_up(node: Any, expected_indexes: dict[str, float]) -> bool:
    indexes = read_replica_metric(node, "raft_applied_index")
    return (all(indexes.get(labels, 0) >= index for labels, index in expected_indexes.items())
            and not any(read_replica_metric(node, "raft_is_recovering").values()))


def time_restart(cluster: Cluster, loses_disk: bool) -> float:
    """Kills a node, and returns the time from its start until it has applied as much as before."""
    nodes = cluster.read_json("ridgeway", "status")["nodes"]
    node = next(node for node in reversed(nodes) if node["state"] == "up")
    expected_indexes = read_replica_metric(node, "raft_applied_index")
    if not expected_indexes:
        raise RuntimeError(f"{node['metrics_url']} reports no replica")
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(2)  # The process must have exited, and the other nodes must have taken over.
    if loses_disk:
        shutil.rmtree(node["data_directory"])
    start_s = time.perf_counter()
    cluster.run_command("cluster", "start", "--directory", cluster.directory)
    while not has_caught_up(node, expected_indexes):
        if time.perf_counter() - start_s > TIMEOUT_S:
            raise TimeoutError(f"node {node['id']} has not caught up after {TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)
    return time.perf_counter() - start_s


def time_recovery(cluster: Cluster, entry_count: int) -> Rows:
    replica_count = 10 * entry_count
    cluster.read_json("ridgeway-bench", "load", "--entries", replica_count)
    yield [f"A node with {replica_count:,} entry replicas", "Seconds"]
    yield ["Restart after SIGKILL", ", ".join(
        f"{time_restart(cluster, loses_disk=False):.1f}" for _ in range(RESTART_COUNT))]
    yield ["Rebuild on an empty disk", f"{time_restart(cluster, loses_disk=True):.1f}"]
