"""What `admin recover-shard` reports, but cannot prevent."""

import pytest

from disaster import Disaster, remove_nodes_and_start_others
from local_cluster import run_program


@pytest.fixture
def recovered_client(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    disaster.lose_rename_of_collected_file()
    disaster.cluster.run("admin", "recover-shard", *disaster.get_groups_without_majority(),
                         "--accept-data-loss")
    return disaster.client


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a shard delivers garbage without waiting for the file's former shard")
def test_collected_file_does_not_come_back(recovered_client):
    assert recovered_client.lookup_many(["/lost/freed"]) == [None]


@pytest.fixture
def revoked_config_path(create_cluster, tmp_path):
    cluster = create_cluster()
    config_path = cluster.issue_config(tmp_path, "leaked", "--write", "/",
                                       "--seed", f"127.0.0.1:{cluster.get_node_port(3)}")
    cluster.run("admin", "check")
    cluster.stop_nodes(3)
    cluster.run("credentials", "revoke", config_path.with_suffix(".pem"), "--timeout", 60)
    remove_nodes_and_start_others(cluster, [1, 2])
    cluster.run("admin", "recover-shard", 0, 1, 2, 3, "--accept-data-loss")
    return config_path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no surviving map has the revocation")
def test_revocation_that_only_lost_nodes_knew_stays(revoked_config_path):
    run_program("ridgeway", "--config", revoked_config_path, "--timeout", 60, "create", "/file",
                expected_status=1)
