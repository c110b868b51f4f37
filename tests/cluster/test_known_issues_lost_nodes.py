"""Nodes that `admin recover-shard` has given up serve clients that reach no other node."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="neither the lost nodes nor their client can learn of the recovery")
def test_lost_nodes_acknowledge_no_write_of_an_isolated_client(create_cluster, monkeypatch):
    cluster = create_cluster()

    def run_setup(*arguments):
        result = cluster.run(*arguments, expected_status=None)
        if result.returncode != 0:
            raise RuntimeError(result.stderr)

    cluster.stop_nodes(1, 2)
    run_setup("admin", "recover-shard", 0, 1, 2, 3, "--accept-data-loss")
    run_setup("create", "/lock")
    cluster.stop_nodes(3)
    survivor_directory = cluster.get_node_directory(3)
    survivor_directory.rename(survivor_directory.with_suffix(".away"))
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster.run("cluster", "start", "--directory", cluster.directory, "--timeout", 2,
                expected_status=None)

    assert cluster.run("create", "/lock", "--timeout", 60, expected_status=None).returncode != 0
