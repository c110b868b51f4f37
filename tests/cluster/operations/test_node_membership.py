"""A join or a drain never costs a running node its replicas."""

import re
import subprocess

from local_cluster import get_program_path, run_program, wait_until
from node_processes import run_nodes


def test_node_with_the_address_of_a_running_node_is_refused(create_cluster, tmp_path):
    cluster = create_cluster()
    node_directory = cluster.get_node_directory(3)
    credentials_path = node_directory / re.search(
        'credentials_file = .(.*).', (node_directory / "node.toml").read_text())[1]
    config_path = tmp_path / "node.toml"
    config_path.write_text(f"""
        data_directory = "data"
        credentials_file = "{credentials_path}"
        listen_address = "127.0.0.1:{cluster.get_node_port(4)}"
        metrics_address = "127.0.0.1:{cluster.get_node_port(4) + 1}"
        advertise_address = "127.0.0.1:{cluster.get_node_port(3)}"
        seeds = ["127.0.0.1:{cluster.get_node_port(1)}"]
    """)
    result = run_program("ridgewayd", "--config", config_path, expected_status=1, timeout_s=30)
    assert "advertise_address" in result.stderr and "another node answers" in result.stderr
    assert [node["id"] for node in cluster.get_status()["nodes"]] == [1, 2, 3]


def test_drain_does_not_trust_a_node_with_a_stale_map(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(1)
    # Node 4 joins, and takes the replicas of node 1, which knows neither.
    config = (cluster.get_node_directory(3) / "node.toml").read_text()
    for key, offset in (("listen_address", 0), ("advertise_address", 0), ("metrics_address", 1)):
        config = re.sub(f"{key} = .*",
                        f'{key} = "127.0.0.1:{cluster.get_node_port(4) + offset}"', config)
    cluster.get_node_directory(4).mkdir()
    (cluster.get_node_directory(4) / "node.toml").write_text(config.replace("node-3", "node-4"))
    cluster.node_count = 4
    with run_nodes(cluster, 4):
        wait_until(lambda: cluster.run("admin", "remove", 1, expected_status=None).returncode == 0,
                   "removal of node 1")
        wait_until(lambda: 4 in cluster.get_status()["shards"][0]["replicas"], "a moved replica")
        cluster.stop_nodes(2, 3)
    with run_nodes(cluster, 1):
        result = cluster.run("admin", "drain", 4, "--timeout", 3, expected_status=1)
    assert "never joined" not in result.stderr


def test_cancelled_drain_fails(create_cluster):
    cluster = create_cluster()
    with subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path, "admin",
                           "drain", "3", "--timeout", "60"],
                          stderr=subprocess.PIPE, text=True) as drain:
        assert "replicas left" in drain.stderr.readline()
        cluster.run("admin", "drain", 3, "--cancel")
        assert "was cancelled" in drain.stderr.read()
    assert drain.returncode == 1


def test_add_and_start_do_not_wait_for_a_removed_node(create_cluster):
    cluster = create_cluster(node_count=4)
    cluster.run("admin", "drain", 4)
    cluster.stop_nodes(4)
    cluster.run("admin", "remove", 4)
    cluster.node_count = 5
    for command in (["add", "--nodes", 1], ["start"]):
        result = cluster.run("cluster", *command, "--directory", cluster.directory, "--timeout", 60)
        assert result.stderr.count("was removed") == 1
        assert str(cluster.get_node_directory(4)) in result.stderr
    assert [node["id"] for node in cluster.get_status()["nodes"]] == [1, 2, 3, 5]


def test_status_from_a_removed_node_shows_the_latest_change(create_cluster):
    cluster = create_cluster(node_count=4)
    cluster.run("admin", "drain", 4)
    cluster.stop_nodes(4)
    cluster.run("admin", "remove", 4)
    cluster.start()
    config_path = cluster.directory / "removed.toml"
    config_path.write_text(re.sub(r"seeds = \[[^]]*\]",
                                  f'seeds = ["127.0.0.1:{cluster.get_node_port(4)}"]',
                                  cluster.config_path.read_text()))
    for state in ("off", "on") * 4:
        cluster.run("admin", "balancer", state)
        status = cluster.run_json("--config", config_path, "status")
        assert status["balancer_enabled"] == (state == "on")
