"""Clusters in which a majority of the data directories are file copies."""

import contextlib
import re
import shutil
import signal

import pytest

from http_pages import fetch_page
from local_cluster import wait_until
from node_processes import run_nodes


def replace_data_with_copy(cluster, node_number):
    data_directory = cluster.get_node_directory(node_number) / "data"
    shutil.copytree(data_directory.rename(data_directory.with_name("original")), data_directory)


def write_config_with_seed(cluster, node_number):
    """Returns the arguments that make the node a command's only seed."""
    path = cluster.config_path.with_name(f"seed-{node_number}.toml")
    seeds = f'seeds = ["127.0.0.1:{cluster.get_node_port(node_number)}"]'
    path.write_text(re.sub(r"(?m)^seeds = .*$", seeds, cluster.config_path.read_text()))
    return ["--config", path]


@pytest.mark.parametrize("node_count", [1, 3])
def test_copies_wait_for_the_command_that_every_report_names(create_cluster, node_count):
    cluster = create_cluster(node_count)
    entry = cluster.run_json("create", "/file")
    cluster.stop()
    for number in cluster.get_node_numbers():
        replace_data_with_copy(cluster, number)

    result = cluster.run("cluster", "start", "--directory", cluster.directory, expected_status=1)
    assert "--accept-copy" in result.stderr
    assert "unavailable" in cluster.run("lookup", "/file", "--timeout", 1, expected_status=1).stderr
    assert "--accept-copy" in cluster.run("status", "--json", expected_status=None).stdout
    status_code, body = fetch_page(cluster, "/health")
    assert status_code == 503 and "--accept-copy" in body
    assert "--accept-copy" in cluster.get_log_tails()

    cluster.start("--accept-copy")
    assert cluster.run_json("lookup", "/file")["id"] == entry["id"]
    assert "--accept-copy" not in str(cluster.get_status()["warnings"])
    cluster.stop()
    cluster.start()
    assert cluster.run_json("create", "/other")["id"] != entry["id"]


def test_accept_copy_needs_a_stopped_node_with_data(create_cluster):
    cluster = create_cluster(1)
    node_directory = cluster.get_node_directory(1)
    arguments = ["--config", node_directory / "node.toml", "--accept-copy"]
    assert "unavailable" in cluster.run(*arguments, program="ridgewayd", expected_status=1).stderr
    cluster.stop()
    cluster.run(*arguments, "--bootstrap", program="ridgewayd", expected_status=2)
    shutil.rmtree(node_directory / "data")
    result = cluster.run(*arguments, program="ridgewayd", expected_status=2)
    assert "has no node's files" in result.stderr


@contextlib.contextmanager
def run_fork(cluster, tmp_path, is_voter):
    """Grows `cluster` from one node, and runs an old copy of node 1 beside the other nodes.

    Only the intact side has /current, and only the fork has /forked. `is_voter` says whether node 1
    keeps its replicas in the intact map. Yields the fork's process and each node's seed arguments,
    once every node reports the conflict.
    """
    cluster.stop()
    data_directory = cluster.get_node_directory(1) / "data"
    config_arguments = ["--config", cluster.get_node_directory(1) / "node.toml"]
    shutil.copytree(data_directory, tmp_path / "copy")
    cluster.node_count = 3 if is_voter else 4
    cluster.start()
    if not is_voter:
        cluster.run("admin", "drain", 1, "--timeout", 120)
    cluster.run("create", "/current")
    cluster.stop_nodes(*cluster.get_node_numbers()[1:], signal_number=signal.SIGTERM)
    cluster.stop_nodes(1)  # Last, so that the intact map records it as up.

    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "copy", data_directory)
    cluster.run(*config_arguments, "--accept-copy", program="ridgewayd")
    with run_nodes(cluster, 1) as (fork,):
        cluster.run("create", "/forked", "--timeout", 60)
        with run_nodes(cluster, *cluster.get_node_numbers()[1:]):
            seed_arguments = {number: write_config_with_seed(cluster, number)
                              for number in cluster.get_node_numbers()}
            for number, arguments in seed_arguments.items():
                wait_until(lambda: "cluster maps conflict" in cluster.run(
                    "status", "--json", *arguments, expected_status=None).stdout,
                    f"the warning through node {number}")
            wait_until(lambda: "fork_detected" in cluster.run(
                "admin", "events", *seed_arguments[2], expected_status=None).stdout, "the event")
            yield fork, seed_arguments


def assert_new_clients_reach_intact_side(cluster, arguments, monkeypatch, client_count=20):
    """Each client without a host cache asks a random node of its seed's referral for routes."""
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    for _ in range(client_count):
        cluster.run("lookup", "/current", *arguments, "--timeout", 60)
    assert "not_found" in cluster.run("lookup", "/forked", *arguments, "--timeout", 60,
                                      expected_status=1).stderr


def test_fork_of_an_accepted_old_copy_is_reported_and_isolated(create_cluster, tmp_path,
                                                               monkeypatch):
    cluster = create_cluster(1)
    with run_fork(cluster, tmp_path, is_voter=False) as (fork, seed_arguments):
        cluster.run("lookup", "/forked", *seed_arguments[1])
        assert_new_clients_reach_intact_side(cluster, seed_arguments[2], monkeypatch)
        assert fork.poll() is None


def test_fork_that_is_still_a_voter_is_reported_and_leaves_the_other_side_intact(
        create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(1)
    with run_fork(cluster, tmp_path, is_voter=True) as (fork, seed_arguments):
        cluster.run("lookup", "/forked", *seed_arguments[1])
        wait_until(lambda: ": serving" in cluster.run(
            "status", *seed_arguments[2], expected_status=None).stdout, "the intact side serves")
        assert fork.poll() is None
        fork.kill()
        fork.wait()
        assert_new_clients_reach_intact_side(cluster, seed_arguments[2], monkeypatch)


def test_client_with_an_intact_seed_avoids_a_fork_that_is_still_a_voter(create_cluster, tmp_path,
                                                                        monkeypatch):
    cluster = create_cluster(1)
    with run_fork(cluster, tmp_path, is_voter=True) as (_, seed_arguments):
        assert_new_clients_reach_intact_side(cluster, seed_arguments[2], monkeypatch,
                                             client_count=100)


def test_copy_is_accepted_in_the_configured_data_directory(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    entry = cluster.run_json("create", "/file")
    cluster.stop()
    node_directory = cluster.get_node_directory(1)
    shutil.copytree(node_directory / "data", tmp_path / "data")
    shutil.rmtree(node_directory / "data")
    config_path = node_directory / "node.toml"
    config_path.write_text(re.sub("data_directory = .*", f'data_directory = "{tmp_path}/data"',
                                  config_path.read_text()))
    cluster.start("--accept-copy")
    assert cluster.run_json("lookup", "/file")["id"] == entry["id"]
