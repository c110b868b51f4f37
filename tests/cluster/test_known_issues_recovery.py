"""What `admin recover-shard` reports, but cannot prevent."""

import pytest

from disaster import remove_nodes_and_start_others, wait_until_maps_are_stored
from expected_failure import convert_setup_assertions
from local_cluster import run_program


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no surviving map has the revocation")
def test_revocation_that_only_lost_nodes_knew_stays(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster = create_cluster()
        config_path = cluster.issue_config(tmp_path, "leaked", "--write", "/",
                                           "--seed", f"127.0.0.1:{cluster.get_node_port(3)}")
        cluster.run("admin", "check")
        wait_until_maps_are_stored(cluster, tmp_path)
        cluster.stop_nodes(3)
        cluster.run("credentials", "revoke", config_path.with_suffix(".pem"), "--timeout", 60)
        remove_nodes_and_start_others(cluster, [1, 2])
        cluster.run("admin", "recover-shard", 0, 1, 2, 3, "--accept-data-loss")
        result = run_program("ridgeway", "--config", config_path, "--timeout", 60, "create",
                             "/file", expected_status=None)
        assert result.returncode == 0 or "permission_denied" in result.stderr, result.stderr
    assert "permission_denied" in result.stderr
