"""Starting, stopping, growing and restarting clusters."""

import os
import re
import shutil
import signal
import socket
import subprocess

import pytest

from local_cluster import bind_port, is_process_running, run_program, wait_until
from write_load import run_write_load


def get_pids(cluster):
    return [cluster.get_node_pid(number) for number in cluster.get_node_numbers()]


def test_start_restarts_only_the_nodes_that_are_down(create_cluster):
    cluster = create_cluster()
    cluster.run("create", "/file")
    pids = get_pids(cluster)
    assert all(os.getsid(pid) == pid for pid in pids)
    os.kill(pids[1], signal.SIGKILL)
    cluster.start()
    assert [old == new for old, new in zip(pids, get_pids(cluster))] == [True, False, True]

    pids = get_pids(cluster)
    os.kill(pids[0], signal.SIGSTOP)
    cluster.stop()
    assert not any(map(is_process_running, pids))
    assert "unavailable" in cluster.run("ls", "/", "--timeout", 0.5, expected_status=1).stderr
    cluster.stop()

    summary = cluster.run_json("cluster", "start", "--directory", cluster.directory)
    assert summary["started_node_count"] == 3
    cluster.run("lookup", "/file")


def test_node_survives_sighup(create_cluster):
    # Under nohup, the node would inherit SIG_IGN from the test process.
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        cluster = create_cluster(node_count=1)
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    pid = cluster.get_node_pid(1)
    os.kill(pid, signal.SIGHUP)
    cluster.run("create", "/file")
    assert cluster.get_node_pid(1) == pid


def test_node_ids_equal_the_directory_numbers(create_cluster):
    cluster = create_cluster(node_count=6)
    cluster.node_count += 3
    cluster.run("cluster", "add", "--directory", cluster.directory, "--nodes", 3)
    assert [node["pid"] for node in cluster.get_status()["nodes"]] == get_pids(cluster)
    assert re.search(r"^9 .* node-9/data$", cluster.run("status").stdout, re.MULTILINE)


def test_added_nodes_become_seeds_unless_the_configuration_was_edited(create_cluster):
    cluster = create_cluster(node_count=1)
    add_node = ["cluster", "add", "--directory", cluster.directory, "--nodes", 1]
    cluster.node_count += 2
    cluster.run(*add_node)
    config_text = cluster.config_path.read_text()
    assert f":{cluster.get_node_port(2)}" in config_text
    cluster.config_path.write_text(config_text + "timeout_s = 30\n")
    cluster.run(*add_node)
    assert cluster.config_path.read_text() == config_text + "timeout_s = 30\n"


def test_stop_ignores_a_reused_process_id(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.kill_all_nodes()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        (cluster.get_node_directory(1) / "ridgewayd.pid").write_text(str(unrelated_process.pid))
        cluster.stop()
        cluster.start()
    assert unrelated_process.returncode == 0


@pytest.mark.parametrize("socket_type", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_start_names_a_port_that_is_in_use(create_cluster, socket_type):
    cluster = create_cluster(start=False)
    with bind_port(cluster.get_node_port(2), socket_type):
        with pytest.raises(AssertionError, match=f"{cluster.get_node_port(2)}.*in use"):
            cluster.start()
    assert list(cluster.directory.iterdir()) == []


def test_start_refuses_a_bad_directory(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.stop()
    start = ["cluster", "start", "--directory", cluster.directory]
    assert "cannot be changed" in cluster.run(*start, "--base-port", cluster.base_port + 2,
                                              expected_status=1).stderr

    config_path = cluster.get_node_directory(1) / "node.toml"
    config_text = config_path.read_text()
    for bad_line, cause in [('log_level = "loud"', "log_level"), ("sedes = []", "sedes"),
                            ("= 1", "line 1")]:
        config_path.write_text(f"{bad_line}\n{config_text}")
        assert cause in cluster.run(*start, expected_status=1).stderr
    config_path.write_text(config_text)

    shutil.rmtree(cluster.get_node_directory(1) / "data")
    assert "every data directory" in cluster.run(*start, expected_status=1).stderr


def test_add_drain_and_remove_a_node(create_cluster):
    cluster = create_cluster()
    cluster.run("create", "/file")
    cluster.node_count += 1
    cluster.run("cluster", "add", "--directory", cluster.directory, "--nodes", 1)
    status = cluster.get_status()
    assert len(status["nodes"]) == 4 and len(status["shards"]) >= 4

    node_id, = (node["id"] for node in status["nodes"] if node["pid"] == cluster.get_node_pid(1))
    assert "drain" in cluster.run("admin", "remove", node_id, expected_status=1).stderr
    cluster.run("admin", "drain", node_id, "--timeout", 120)
    assert node_id not in cluster.get_status()["controller"]["replicas"]
    cluster.run("cluster", "stop", "--directory", cluster.directory, "--node", 1)
    cluster.run("admin", "remove", node_id)
    shutil.rmtree(cluster.get_node_directory(1))

    cluster.run("cluster", "start", "--directory", cluster.directory)
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 3, "the node leaves the status")
    assert all(len(shard["replicas"]) == 3 and node_id not in shard["replicas"]
               for shard in cluster.get_status()["shards"])
    cluster.run("lookup", "/file")


def test_rolling_restart_under_load_fails_no_request(create_cluster):
    cluster = create_cluster()
    with run_write_load(cluster):
        for number in cluster.get_node_numbers():
            cluster.run("cluster", "stop", "--directory", cluster.directory, "--node", number)
            cluster.start()


def test_drain_and_remove_take_several_nodes(create_cluster):
    cluster = create_cluster(node_count=5)
    cluster.run("admin", "drain", 4, 5)
    assert all(sorted(shard["replicas"]) == [1, 2, 3] for shard in cluster.get_status()["shards"])
    cluster.run("admin", "remove", 4, 5)
    cluster.run("status", "--wait")


def test_status_wait_fails_while_a_node_is_down(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(3)
    wait_until(lambda: not cluster.get_status()["settled"], "node 3 is reported as down")
    cluster.run("status", "--wait", "--timeout", 2, expected_status=1)


def test_three_hosts_form_a_cluster(create_cluster, tmp_path):
    hosts = [create_cluster(node_count=2, start=False) for _ in range(3)]
    first_host = hosts[0]
    first_host.config_path = tmp_path / "client.toml"
    seed = ["--seed", f"localhost:{first_host.base_port}"]
    authority = ["--ca", tmp_path / "ca.pem"]
    first_host.run("credentials", "create-ca", *authority)
    issue = ["credentials", "issue", *authority, "--name", "test"]
    first_host.run(*issue, "--role", "node", "--output", tmp_path / "node.pem")
    first_host.run(*issue, "--role", "admin", "--output", tmp_path / "admin.pem",
                   "--client-config", first_host.config_path, *seed)

    def start_host(host, *arguments, credentials="node.pem", **options):
        return host.run("host", "start", "--directory", host.directory, "--nodes", host.node_count,
                        "--base-port", host.base_port, "--listen-host", "127.0.0.1",
                        "--failure-domain", f"host-{host.base_port}", "--credentials",
                        tmp_path / credentials, *arguments, **options)

    assert "--seed" in start_host(hosts[1], expected_status=1).stderr
    assert "role" in start_host(hosts[1], *seed, credentials="admin.pem", expected_status=1).stderr
    assert "IPv6" in start_host(hosts[1], *seed, "--advertise-host", "::1",
                                expected_status=1).stderr
    assert "first --seed" in start_host(hosts[1], *seed, "--bootstrap", expected_status=1).stderr
    start_host(hosts[1], *seed)
    # A data directory counts as empty unless it has the files of a node.
    data_directory = first_host.get_node_directory(1) / "data"
    (data_directory / "lost+found").mkdir(parents=True)
    (data_directory / ".keep").touch()
    start_host(first_host, "--bootstrap", "--initial-nodes", 6)
    start_host(hosts[2], *seed)
    first_host.run("status", "--wait")
    first_host.run("create", "/file")
    status = first_host.get_status()
    domains = {node["id"]: node["failure_domain"] for node in status["nodes"]}
    assert all(len({domains[node] for node in shard["replicas"]}) == 3
               for shard in status["shards"])

    # Repeating the bootstrap command must not start a second cluster.
    first_host.run("host", "stop", "--directory", first_host.directory)
    start_host(first_host, "--bootstrap")
    first_host.run("lookup", "/file")
    assert first_host.get_status()["cluster_id"] == status["cluster_id"]

    # Nor must it after the host was reinstalled.
    first_host.run("host", "stop", "--directory", first_host.directory)
    shutil.rmtree(first_host.directory)
    assert "already belongs to a cluster" in start_host(
        first_host, *seed, "--seed", f"localhost:{hosts[1].base_port}", "--bootstrap",
        expected_status=1).stderr


def test_invalid_node_configuration_ends_with_the_status_that_prevents_restarts(tmp_path):
    (tmp_path / "node.toml").write_text("unknown_key = 1\n")
    result = run_program("ridgewayd", "--config", tmp_path / "node.toml", expected_status=2)
    assert "unknown_key" in result.stderr


@pytest.mark.parametrize("command", ["configure", "start"])
def test_bootstrap_checks_the_seeds_of_a_configured_host(cluster, create_cluster, command):
    for is_first_seed, cause in ((False, "first --seed"), (True, "already belongs to a cluster")):
        host = create_cluster(node_count=1, start=False)
        ports = [host.base_port, cluster.base_port][::1 if is_first_seed else -1]
        host.run("host", "configure", "--directory", host.directory, "--nodes", 1, "--base-port",
                 host.base_port, "--listen-host", "127.0.0.1",
                 "--credentials", cluster.directory / "credentials" / "node.pem",
                 *(f"--seed=127.0.0.1:{port}" for port in ports))
        result = host.run("host", command, "--directory", host.directory, "--bootstrap",
                          expected_status=1)
        assert cause in result.stderr
        assert not (host.get_node_directory(1) / "data").exists()
