"""Clusters in which a majority of the data directories are file copies."""

import shutil

import pytest

from http_pages import fetch_page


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
