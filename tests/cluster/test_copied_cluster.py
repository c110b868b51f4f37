"""Clusters in which a majority of the data directories are file copies."""

import re
import shutil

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


def test_fork_of_an_accepted_old_copy_is_reported_and_isolated(create_cluster, tmp_path):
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
            seed_arguments = {number: write_config_with_seed(cluster, number)
                              for number in (1, 2, 3)}
            for number, arguments in seed_arguments.items():
                wait_until(lambda: "cluster maps conflict" in cluster.run(
                    "status", "--json", *arguments, expected_status=None).stdout,
                    f"the warning through node {number}")
            wait_until(lambda: "fork_detected" in cluster.run(
                "admin", "events", *seed_arguments[2], expected_status=None).stdout, "the event")
            cluster.run("lookup", "/forked", *seed_arguments[1])
            cluster.run("lookup", "/current", *seed_arguments[2], "--timeout", 60)
            assert fork.poll() is None
