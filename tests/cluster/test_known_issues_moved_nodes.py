"""Only a member of the cluster tells moved nodes each other's addresses."""

import shutil

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import wait_until
from node_processes import run_nodes
from test_known_issues_revoked_node import is_listening
from test_moved_nodes import PORT_OFFSET, prepare_move, set_only_seed


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a seed that has not joined passes on no addresses")
def test_moved_majority_resumes_through_a_seed_with_an_empty_disk(create_cluster):
    with convert_setup_assertions():
        cluster = create_cluster()
        prepare_move(cluster)
        set_only_seed(cluster, 3)
        shutil.rmtree(cluster.get_node_directory(3) / "data")
    ports = [cluster.get_node_port(number) + PORT_OFFSET for number in cluster.get_node_numbers()]
    with run_nodes(cluster, *cluster.get_node_numbers()):
        with convert_setup_assertions():
            wait_until(lambda: all(map(is_listening, ports)), f"the nodes listen on {ports}")
        cluster.run("create", "/file", "--timeout", 5)
