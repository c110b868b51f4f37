"""A backup while one link between two nodes is broken."""

import time

from local_cluster import wait_until
from node_processes import run_nodes
from test_faulty_node import set_node_credentials

TIMEOUT_S = 5


def issue_incompatible_credentials(cluster, output_directory):
    """Stops nodes 2 and 3. Node 3 will refuse the authority key of node 1, and node 2 has both."""
    cluster.run("status", "--wait", "--timeout", 60)
    rotate_ca = ["credentials", "rotate-ca", "--ca", cluster.directory / "credentials" / "ca.pem"]
    cluster.run(*rotate_ca)
    admin_config_path = cluster.issue_config(output_directory, "admin", "--role", "admin")
    config_paths = {2: cluster.issue_config(output_directory, "node-2", "--role", "node")}
    cluster.run(*rotate_ca, "--retire-previous")
    config_paths[3] = cluster.issue_config(output_directory, "node-3", "--role", "node")
    cluster.stop_nodes(*config_paths)
    for number, config_path in config_paths.items():
        set_node_credentials(cluster, number, config_path.with_suffix(".pem"))
    return admin_config_path


def measure_backup_duration(cluster, config_path):
    """Returns the seconds of a successful backup while node 1 or node 3 leads a shard."""
    def has_cut_off_replica():
        status = cluster.run_json("--config", config_path, "status", "--timeout", 60,
                                  expected_status=None)
        node_ids = {node["id"] for node in status["nodes"]
                    if node["address"] != f"127.0.0.1:{cluster.get_node_port(2)}"}
        return (all(node["state"] == "up" for node in status["nodes"])
                and any(shard["leader"] in node_ids for shard in status["shards"]))

    def try_backup():
        backup_path = config_path.with_suffix(".backup")
        backup_path.unlink(missing_ok=True)
        start_time = time.monotonic()
        result = cluster.run("--config", config_path, "backup", backup_path, "--timeout", TIMEOUT_S,
                             expected_status=None)
        return result.returncode == 0 and time.monotonic() - start_time

    wait_until(has_cut_off_replica, "all nodes are up, and node 1 or node 3 leads a shard")
    return wait_until(try_backup, "a backup succeeds")


def test_backup_does_not_wait_for_a_replica_without_its_leader(create_cluster, tmp_path):
    cluster = create_cluster()
    config_path = issue_incompatible_credentials(cluster, tmp_path)
    with run_nodes(cluster, 2, 3):
        # A single backup can be fast if it runs before node 3 is up.
        for _ in range(20):
            assert measure_backup_duration(cluster, config_path) < TIMEOUT_S
