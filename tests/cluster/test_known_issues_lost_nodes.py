"""Nodes that `admin recover-shard` has given up serve clients that reach no other node."""

import pytest

from expected_failure import convert_setup_assertions


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="neither the lost nodes nor their client can learn of the recovery")
def test_lost_nodes_acknowledge_no_write_of_an_isolated_client(create_cluster, monkeypatch):
    with convert_setup_assertions():
        cluster = create_cluster()
        cluster.stop_nodes(1, 2)
        cluster.run("admin", "recover-shard", 0, 1, 2, 3, "--accept-data-loss")
        cluster.run("create", "/lock")
        cluster.stop_nodes(3)
    survivor_directory = cluster.get_node_directory(3)
    survivor_directory.rename(survivor_directory.with_suffix(".away"))
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster.run("cluster", "start", "--directory", cluster.directory, "--timeout", 2,
                expected_status=None)

    assert cluster.run("create", "/lock", "--timeout", 60, expected_status=None).returncode != 0
