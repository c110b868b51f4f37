"""Clusters in which a majority of the data directories are file copies."""

import shutil

import pytest

from http_pages import fetch_page
from local_cluster import wait_until
from node_processes import run_nodes


def replace_data_with_copy(cluster, node_number):
    data_directory = cluster.get_node_directory(node_number) / "data"
    shutil.copytree(data_directory.rename(data_directory.with_name("original")), data_directory)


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


def test_fork_of_an_accepted_old_copy_stops_and_keeps_its_writes(create_cluster, tmp_path):
    cluster = create_cluster(1)
    cluster.stop()
    data_directory = cluster.get_node_directory(1) / "data"
    config_arguments = ["--config", cluster.get_node_directory(1) / "node.toml"]
    shutil.copytree(data_directory, tmp_path / "copy")
    cluster.node_count = 3
    cluster.start()
    cluster.run("create", "/current")
    cluster.stop()

    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "copy", data_directory)
    cluster.run(*config_arguments, "--accept-copy", program="ridgewayd")
    with run_nodes(cluster, 1) as (fork,):
        cluster.run("create", "/forked", "--timeout", 60)
        with run_nodes(cluster, 2, 3):
            assert fork.wait(timeout=60) == 2
            result = cluster.run(*config_arguments, program="ridgewayd", expected_status=2)
            assert "belongs to a fork" in result.stderr and "event=started" not in result.stderr
            cluster.run("lookup", "/current", "--timeout", 60)
            assert "cluster maps conflict" in str(cluster.get_status()["warnings"])
            wait_until(lambda: "fork_detected" in cluster.run("admin", "events").stdout,
                       "the event")

    cluster.run(*config_arguments, "--accept-copy", program="ridgewayd")
    with run_nodes(cluster, 1):
        cluster.run("lookup", "/forked", "--timeout", 60)
