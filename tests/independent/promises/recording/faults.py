"""The faults. Each method starts on a settled cluster, and undoes its fault before it returns."""

import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from ..history import TIMEOUT_RESULTS
from .context import Context
from .network import PrivateNetwork
from .probes import pin_probe_directory

FAULT_DURATION_S = 1.5
WITNESS_DELAY_S = 2.5  # Peers save a node's boot count about once a second.
DISK_FAULTS = ("restore_old_disk", "roll_back_disk", "empty_disk", "corrupt_log",
               "corrupt_snapshots")
FAULTS = ("repartition", "kill_node", "pause_node", "isolate_node", "partition_peers",
          "resume_deposed_leader", "restore_old_disk", "kill_all_nodes", "drop_datagrams",
          "kill_controller_majority", "corrupt_snapshots", "block_random_links", "empty_disk",
          "terminate_node", "roll_back_disk", "overlap_faults", "corrupt_log")


class FaultInjector:
    def __init__(self, context: Context, network: PrivateNetwork, seed: int) -> None:
        self._context = context
        self._cluster = context.cluster
        self._network = network
        self._random = random.Random(seed)
        self._placement: dict[int, list[int]] = {}
        self._links = [(source, destination) for source in self._cluster.nodes
                       for destination in self._cluster.nodes if source != destination]

    def inject_fault(self, name: str, placement: dict[int, list[int]]) -> None:
        self._placement = placement
        self._context.are_backups_enabled.value = name != "repartition"
        getattr(self, "_" + name)()

    def _choose_node(self) -> int:
        return self._random.choice(self._cluster.nodes)

    def _repartition(self) -> None:
        """Leaves the nodes alone: the repartitioner runs in every round."""
        time.sleep(10)

    def _restart_nodes(self, nodes: list[int], signal_number: int = signal.SIGKILL) -> None:
        self._cluster.stop_nodes(nodes, signal_number)
        time.sleep(FAULT_DURATION_S)
        self._cluster.start_nodes(nodes)

    def _kill_node(self) -> None:
        self._restart_nodes([self._choose_node()])

    def _terminate_node(self) -> None:
        self._restart_nodes([self._choose_node()], signal.SIGTERM)

    def _kill_all_nodes(self) -> None:
        self._restart_nodes(self._cluster.nodes)

    def _pause_node(self) -> None:
        for node in self._random.sample(self._cluster.nodes, 3):
            self._cluster.signal_nodes([node], signal.SIGSTOP)
            time.sleep(0.7)
            self._cluster.signal_nodes([node], signal.SIGCONT)
            time.sleep(0.3)

    def _remove_rules_after_delay(self) -> None:
        time.sleep(FAULT_DURATION_S)
        self._network.remove_rules()

    def _isolate_node(self) -> None:
        self._network.isolate_node(self._choose_node())
        self._remove_rules_after_delay()

    def _partition_peers(self) -> None:
        """Clients still reach both sides, so a deposed leader gets requests."""
        for minority_size in (1, 2):
            self._separate_nodes(self._random.sample(self._cluster.nodes, minority_size))
            self._remove_rules_after_delay()

    def _separate_nodes(self, nodes: list[int]) -> None:
        self._network.block_links(
            link for link in self._links if (link[0] in nodes) != (link[1] in nodes))

    def _resume_deposed_leader(self) -> None:
        """A leader resumes unaware of its successor, and gets a lookup of the successor's write."""
        for shard in self._random.sample(self._cluster.nodes, 2):
            directory = pin_probe_directory(self._context, shard)
            leader = self._cluster.wait_until_settled()[shard][:1]
            writer, reader = (self._context.open_client("deposed") for _ in range(2))
            reader.call("lookup", f"{directory}/file", allowed_results=["ok"])  # Caches the leader.
            self._cluster.signal_nodes(leader, signal.SIGSTOP)
            self._separate_nodes(leader)
            path = f"{directory}/{time.monotonic_ns()}"
            writer.call("create", path, allowed_results=["ok"])
            resume_timer = threading.Timer(0.002, self._cluster.signal_nodes,
                                           (leader, signal.SIGCONT))
            resume_timer.start()
            reader.call("lookup", path, allowed_results=["ok"])
            resume_timer.join()
            self._network.remove_rules()

    def _block_random_links(self) -> None:
        for _ in range(2):
            self._network.block_links(self._random.sample(self._links, 6))
            self._remove_rules_after_delay()

    def _drop_datagrams(self) -> None:
        for percent in (10, 40):
            self._network.drop_datagrams(percent)
            self._remove_rules_after_delay()

    def _overlap_faults(self) -> None:
        for _ in range(6):
            killed, paused, isolated = self._random.sample(self._cluster.nodes, 3)
            self._network.isolate_node(isolated)
            self._cluster.signal_nodes([paused], signal.SIGSTOP)
            time.sleep(self._random.uniform(0, 0.4))
            self._cluster.stop_nodes([killed])
            self._cluster.start_nodes([killed])
            self._cluster.signal_nodes([paused], signal.SIGCONT)
            time.sleep(self._random.uniform(0, 0.4))
        self._network.remove_rules()

    def _kill_controller_majority(self) -> None:
        """A shard answers a new client if and only if the shard still has a majority."""
        paths = {shard: pin_probe_directory(self._context, shard) for shard in self._cluster.nodes}
        placement = self._cluster.wait_until_settled()
        killed = placement[0][:2]
        self._cluster.stop_nodes(killed)
        with ThreadPoolExecutor(len(paths)) as executor:
            list(executor.map(self._probe_shard, paths.values(),
                              [len(set(placement[shard]) - set(killed)) >= 2 for shard in paths]))
        self._cluster.start_nodes(killed)

    def _probe_shard(self, directory: str, has_majority: bool) -> None:
        client = self._context.open_client(*(("majority", 5.0) if has_majority
                                             else ("minority", 1.0)))
        allowed_results = ["ok"] if has_majority else list(TIMEOUT_RESULTS)
        client.call("create", f"{directory}/{time.monotonic_ns()}", allowed_results=allowed_results)
        client.call("lookup", f"{directory}/file", allowed_results=allowed_results)

    def _lose_recent_writes(self, replicas: list[int], damage_disk: Callable[[], None]) -> None:
        """Damages the first replica's disk while the third one alone has the newest writes.

        The first two replicas then form a majority that lacks acknowledged writes.
        """
        damaged, lagging, current = replicas
        self._cluster.stop_nodes([lagging])
        time.sleep(FAULT_DURATION_S)
        self._cluster.stop_nodes([damaged, current])
        damage_disk()
        self._cluster.start_nodes([damaged, lagging])
        time.sleep(FAULT_DURATION_S)
        self._cluster.start_nodes([current])

    def _choose_replicas(self) -> list[int]:
        return self._random.sample(self._placement[self._random.choice(self._cluster.nodes)], 3)

    def _empty_disk(self) -> None:
        replicas = self._choose_replicas()
        self._lose_recent_writes(
            replicas, lambda: shutil.rmtree(self._cluster.get_data_directory(replicas[0])))

    def _roll_back_disk(self) -> None:
        self._restore_old_disk(keeps_inodes=True)

    def _restore_old_disk(self, keeps_inodes: bool = False) -> None:
        """With `keeps_inodes`, only the peers can tell, as after a block-level rollback."""
        replicas = self._choose_replicas()
        directory = self._cluster.get_data_directory(replicas[0])
        copy = directory.with_name("old-data")
        self._cluster.stop_nodes(replicas[:1])
        shutil.copytree(directory, copy)
        hard_links = directory.with_name("old-inodes")
        if keeps_inodes:
            shutil.copytree(directory, hard_links, copy_function=os.link)
        self._cluster.start_nodes(replicas[:1])
        self._cluster.wait_until_settled()
        time.sleep(WITNESS_DELAY_S if keeps_inodes else 0)

        def replace_disk() -> None:
            shutil.rmtree(directory)
            if keeps_inodes:
                hard_links.rename(directory)
            shutil.copytree(copy, directory, dirs_exist_ok=True)
            shutil.rmtree(copy)

        self._lose_recent_writes(replicas, replace_disk)

    def _corrupt_log(self) -> None:
        self._corrupt_files(lambda path: path.name.startswith("log-"))

    def _corrupt_snapshots(self) -> None:
        self._corrupt_files(lambda path: "snapshot" in path.name or "cluster-map" in path.name)

    def _corrupt_files(self, is_selected: Callable[[Path], bool]) -> None:
        """Inverts three bytes of each selected file of one node, before its trailing zeros."""
        node = self._choose_node()
        self._cluster.stop_nodes([node])
        for path in filter(is_selected, sorted(self._cluster.get_data_directory(node).iterdir())):
            contents = bytearray(path.read_bytes())
            used_size = len(contents.rstrip(b"\0"))
            with self._context.record_interval("corrupt_file", str(path)), path.open("r+b") as file:
                for offset in self._random.sample(range(used_size), min(3, used_size)):
                    file.seek(offset)
                    file.write(bytes([contents[offset] ^ 0xFF]))
        self._cluster.start_nodes([node])
