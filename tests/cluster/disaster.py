"""A real cluster in which one shard loses the majority of its replicas."""

from __future__ import annotations

import re
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

import ridgeway
from local_cluster import LocalCluster, get_program_path, wait_until

FILE_COUNT = 200


def wait_until_maps_are_stored(cluster: LocalCluster, output_directory: Path) -> None:
    """A node stores its cluster map after a delay, but before it confirms a revocation."""
    config_path = cluster.issue_config(output_directory, "unused", "--write", "/",
                                       "--seed", f"127.0.0.1:{cluster.get_node_port(1)}")
    cluster.run("credentials", "revoke", config_path.with_suffix(".pem"), "--timeout", 60)


def remove_nodes_and_start_others(cluster: LocalCluster, node_numbers: list[int]) -> None:
    """Moves the nodes' directories away, so that `cluster start` does not start them."""
    cluster.stop_nodes(*node_numbers)
    for number in node_numbers:
        directory = cluster.get_node_directory(number)
        directory.rename(directory.with_suffix(".lost"))

    def has_start_failed() -> bool:
        status = cluster.run("cluster", "start", "--directory", cluster.directory, "--timeout", 2,
                             expected_status=None).returncode
        assert status in (0, 1)
        return status == 1

    # A survivor that took the leadership from a stopping node leads until its next quorum check.
    wait_until(has_start_failed, "`cluster start` reports the lost majority", timeout_s=5)


@contextmanager
def run_additional_nodes(cluster: LocalCluster, template_node: int, count: int) -> Iterator[None]:
    template = (cluster.get_node_directory(template_node) / "node.toml").read_text()
    settings = re.sub(r"(?m)^(\w+_address|failure_domain|data_directory) = .*\n", "", template)
    with ExitStack() as stack:
        for number in range(cluster.node_count + 1, cluster.node_count + 1 + count):
            directory = cluster.directory / f"additional-node-{number}"
            directory.mkdir()
            port = cluster.get_node_port(number)
            (directory / "node.toml").write_text(
                f'listen_address = "127.0.0.1:{port}"\nmetrics_address = "127.0.0.1:{port + 1}"\n'
                f'failure_domain = "local-{number}"\ndata_directory = "data"\n{settings}')
            process = stack.enter_context(subprocess.Popen(
                [get_program_path("ridgewayd"), "--config", directory / "node.toml"]))
            stack.callback(process.kill)
        yield


class Disaster:
    """Five nodes, of which two hold the majority of the shard that owns /lost.

    The shard that owns the root and /other keeps its majority without them.
    """

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        cluster.run("admin", "balancer", "off")
        cluster.run("status", "--wait")
        status = cluster.get_status()
        numbers = {node["id"]: int(Path(node["data_directory"]).parent.name.split("-")[1])
                   for node in status["nodes"]}
        replicas = {shard["id"]: [numbers[node] for node in shard["replicas"]]
                    for shard in status["shards"]}
        self.lost_shard = 2
        self.survivor, *self.lost_nodes = replicas[self.lost_shard]
        self.other_shard = next(shard for shard, nodes in replicas.items()
                                if not set(self.lost_nodes) <= set(nodes))
        self.client = ridgeway.Client(cluster.config_path, timeout=60)
        cluster.run("admin", "migrate", "/", "--to", self.other_shard)
        for path in ["/other", "/lost", "/lost/plain", "/lost/plain/delegated"]:
            self.client.mkdir(path)
            for index in range(FILE_COUNT):
                self.client.create(f"{path}/{index}")
        cluster.run("admin", "migrate", "/lost", "--to", self.lost_shard)
        cluster.run("admin", "migrate", "/lost/plain/delegated", "--to", self.other_shard)

    def stop_survivor(self) -> None:
        # Every replica has then applied the earlier writes.
        self.cluster.run("admin", "check", "--skip-locations")
        self.cluster.stop_nodes(self.survivor)

    def lose_majority(self) -> None:
        remove_nodes_and_start_others(self.cluster, self.lost_nodes)

    def lose_rename_of_collected_file(self) -> None:
        """The survivor keeps /lost/freed, which another shard has deleted and delivered."""
        client = self.client
        self.cluster.run("garbage", "enable")
        client.create("/lost/freed", locations=[(7, 1)])
        client.create("/lost/intact", locations=[(7, 2)])
        status = self.cluster.get_status()
        self.stop_survivor()
        (survivor_id,) = [node["id"] for node in status["nodes"]
                          if f"/node-{self.survivor}/" in node["data_directory"]]
        # A shard delivers nothing while one of its voters is down.
        complete_shard = next(shard["id"] for shard in status["shards"]
                              if survivor_id not in shard["replicas"])
        client.mkdir("/published")
        self.cluster.run("admin", "migrate", "/published", "--to", complete_shard)
        client.rename("/lost/freed", "/published/freed")
        client.delete("/published/freed")
        batch = wait_until(lambda: (batch := client.read_garbage()).locations and batch, "garbage")
        client.acknowledge_garbage(batch)
        self.lose_majority()

    def return_lost_nodes(self) -> None:
        for number in self.lost_nodes:
            directory = self.cluster.get_node_directory(number)
            directory.with_suffix(".lost").rename(directory)
        self.cluster.start()

    def get_groups_without_majority(self) -> list[int]:
        status = self.cluster.run_json("status", expected_status=None)
        running = {node["id"] for node in status["nodes"] if node["state"] == "up"}
        return [group.get("id", 0) for group in [status["controller"], *status["shards"]]
                if 2 * len(running.intersection(group["replicas"])) <= len(group["replicas"])]
