"""The faults that need a loaded cluster, five replicas or two releases."""

import shutil
import signal
import time
from contextlib import suppress
from typing import Any

from ..checking.mechanisms import select_workload
from ..checking.request_path import count_within
from ..history import Operation, load_operations
from .cluster import ClusterError
from .context import Context
from .faults import FAULT_DURATION_S, FaultInjector
from .load import HOT_READ_RATE, wait_for_load
from .network import READER, PrivateNetwork

LOADED_SHARD = 1  # Has the root, and so the load's namespace until the balancer moves it.
PACKET_LOSS_PERCENT = 25
MAX_BLOCKING_COUNT = 8


def is_fully_replicated(status: Any) -> bool:
    """Unlike `settled`, this holds while a node of 0.2.0 declines its leaderships."""
    groups = [status["controller"], *status["shards"]]
    return (status["serving"] and status["controller"]["available"]
            and all(node["state"] in ("up", "removed") for node in status["nodes"])
            and {len(group["replicas"]) for group in groups} in ({3}, {5})
            and not any(group["learners"] or group["lagging_replicas"] for group in groups))


class LoadedFaultInjector(FaultInjector):
    def __init__(self, context: Context, network: PrivateNetwork, seed: int,
                 previous_prefix: str = "") -> None:
        super().__init__(context, network, seed)
        self._previous_prefix = previous_prefix
        self._kinds_with_evidence: set[str] = set()

    def _block_readers(self, kind: str, node_count: int, duration_s: float) -> Operation:
        """Cuts the READER group off from the first replicas of LOADED_SHARD.

        The interval is evidence only if those replicas have kept their roles.
        """
        wait_for_load(self._context)
        nodes = self._cluster.wait_until_serving()[LOADED_SHARD][:node_count]
        self._network.block_links((READER, node) for node in nodes)
        with self._context.record_interval(kind) as interval:
            time.sleep(duration_s)
            interval.returned_ns = time.monotonic_ns()
            self._network.remove_rules()
            if set(self._cluster.wait_until_serving()[LOADED_SHARD][:node_count]) != set(nodes):
                interval.result = "moved"
        return interval

    def _block_readers_until_answer(self, kind: str, node_count: int, workload: str,
                                    call_kind: str) -> None:
        """Blocks for longer each time, until a call of `workload` has ever succeeded meanwhile."""
        for duration_s in range(2, 2 + MAX_BLOCKING_COUNT):
            interval = self._block_readers(kind, node_count, duration_s)
            if kind in self._kinds_with_evidence or interval.result == "ok" and count_within(
                    select_workload(load_operations(self._context.writer.path, call_kind),
                                    workload), [interval]):
                self._kinds_with_evidence.add(kind)
                return

    def _block_leader_from_clients(self) -> None:
        self._block_readers_until_answer("forwarding_only", 1, "forwarded", "create")

    def _block_replicas_from_clients(self) -> None:
        self._block_readers_until_answer("relay_only", len(self._placement[LOADED_SHARD]), "relay",
                                         "lookup")

    def _kill_loaded_leader(self) -> None:
        self._restart_nodes(self._placement[LOADED_SHARD][:1])

    def _enable_balancer(self) -> None:
        self._cluster.run_command("admin", "balancer", "on")
        time.sleep(2 * FAULT_DURATION_S)

    def _kill_two_nodes(self) -> None:
        self._restart_nodes(self._placement[LOADED_SHARD][:2])

    def _empty_two_disks(self) -> None:
        nodes = self._placement[LOADED_SHARD][:2]
        self._cluster.stop_nodes(nodes)
        for node in nodes:
            shutil.rmtree(self._cluster.get_data_directory(node))
        self._cluster.start_nodes(nodes)

    def _drop_packets_of_host(self) -> None:
        """Lasts until the node has lost all its replicas, or until a timeout."""
        node = self._placement[LOADED_SHARD][0]
        pid = self._cluster.list_pids()[node - 1]
        self._network.drop_packets_of_node(node, PACKET_LOSS_PERCENT)
        with self._context.record_interval("evacuation", f"node-{node}") as operation:
            def is_evacuated(status: Any) -> bool:
                details = operation.details
                details["is_overloaded"] = details.get("is_overloaded") or any(
                    "none is replaced" in warning for warning in status["warnings"])
                details |= {name: each[name] for each in status["nodes"] if each["pid"] == pid
                            for name in ("fault", "replica_count")}
                return details.get("replica_count") == 0

            with suppress(ClusterError):  # The next round fails if a node has exited.
                self._cluster.wait_for_status("evacuated", is_evacuated)
        self._network.remove_rules()

    def _replace_programs(self, old_prefix: str, new_prefix: str) -> None:
        node = self._random.choice([node for node, prefix in self._cluster.program_prefixes.items()
                                    if prefix == old_prefix])
        self._cluster.stop_nodes([node], self._random.choice((signal.SIGTERM, signal.SIGKILL)))
        self._cluster.program_prefixes[node] = new_prefix
        self._cluster.write_setting(node, "thread_count", None if new_prefix else 2)
        self._cluster.write_setting(node, "hot_read_rate", None if new_prefix else HOT_READ_RATE)
        self._cluster.start_nodes([node])

    def _upgrade_node(self) -> None:
        self._replace_programs(self._previous_prefix, "")

    def _downgrade_node(self) -> None:
        self._replace_programs("", self._previous_prefix)

    def _raise_feature_version(self) -> None:
        """A node fails while the shards follow the controller."""
        self._cluster.run_command("admin", "upgrade", "resume")
        self._kill_node()
