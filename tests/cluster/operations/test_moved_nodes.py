"""Nodes that restart at new addresses find each other through a seed, without the controller."""

import re
import shutil
import time

from local_cluster import wait_until
from node_processes import run_nodes

PORT_OFFSET = 20


def set_key(config_path, key, value):
    other_lines = re.sub(rf"^{key} = .*\n", "", config_path.read_text(), flags=re.MULTILINE)
    config_path.write_text(f"{key} = {value!r}\n{other_lines}")


def prepare_move(cluster):
    """Stops all nodes and changes their ports. Returns the node numbers of each group, by id."""
    status = cluster.run_json("status", "--wait")
    numbers = {node["id"]: (int(node["address"].split(":")[1]) - cluster.base_port) // 2 + 1
               for node in status["nodes"]}
    cluster.stop()
    for number in cluster.get_node_numbers():
        for key in ("listen_address", "advertise_address"):
            set_key(cluster.get_node_directory(number) / "node.toml", key,
                    f"127.0.0.1:{cluster.get_node_port(number) + PORT_OFFSET}")
    return [{numbers[node] for node in group["replicas"]}
            for group in [status["controller"], *status["shards"]]]


def set_only_seed(cluster, seed_number):
    for path in [cluster.config_path, *cluster.directory.glob("node-*/node.toml")]:
        set_key(path, "seeds", [f"127.0.0.1:{cluster.get_node_port(seed_number) + PORT_OFFSET}"])


def test_controller_resumes_through_a_seed_without_its_replica(create_cluster):
    cluster = create_cluster(node_count=5)
    groups = prepare_move(cluster)
    set_only_seed(cluster, min(set(cluster.get_node_numbers()) - groups[0]))
    with run_nodes(cluster, *cluster.get_node_numbers()):
        cluster.run("status", "--wait", "--timeout", 60)


def test_majority_resumes_through_a_seed_with_an_empty_disk(create_cluster):
    cluster = create_cluster()
    prepare_move(cluster)
    set_only_seed(cluster, 3)
    shutil.rmtree(cluster.get_node_directory(3) / "data")
    set_key(cluster.config_path, "seeds", [f"127.0.0.1:{cluster.get_node_port(1) + PORT_OFFSET}"])
    with run_nodes(cluster, *cluster.get_node_numbers()):
        cluster.run("create", "/file", "--timeout", 60)
        time.sleep(5)
        # It may be meant for another cluster, since its own seeds name none of these nodes.
        assert not (cluster.get_node_directory(3) / "data" / "identity").exists()


def test_shard_serves_at_new_addresses_without_the_controller(create_cluster):
    cluster = create_cluster(node_count=5)
    groups = prepare_move(cluster)
    running_numbers = set(cluster.get_node_numbers()) - groups[0] | {min(groups[0] & groups[1])}
    assert len(running_numbers & groups[1]) >= 2
    set_only_seed(cluster, min(running_numbers))
    with run_nodes(cluster, *running_numbers):
        cluster.run("create", "/file", "--timeout", 60)
        expected_addresses = {f"127.0.0.1:{cluster.get_node_port(number) + PORT_OFFSET}"
                              for number in running_numbers}
        wait_until(lambda: expected_addresses <= {node["address"]
                                                  for node in cluster.get_status()["nodes"]},
                   "the new addresses in the status")
