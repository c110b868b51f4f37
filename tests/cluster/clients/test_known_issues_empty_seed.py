"""A client's only seed has an empty disk, and cannot join because its own seeds name no member."""

import shutil

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import wait_until
from node_processes import run_nodes
from test_revoked_seed import is_listening
from test_moved_nodes import PORT_OFFSET, prepare_move, set_key, set_only_seed


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a seed that has not joined gives addresses only to nodes")
def test_client_finds_moved_nodes_through_a_seed_with_an_empty_disk(create_cluster, monkeypatch):
    with convert_setup_assertions():
        monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
        cluster = create_cluster()
        prepare_move(cluster)
        set_only_seed(cluster, 3)
        shutil.rmtree(cluster.get_node_directory(3) / "data")
        member_port, seed_port = (cluster.get_node_port(number) + PORT_OFFSET for number in (1, 3))
        with run_nodes(cluster, *cluster.get_node_numbers()):
            set_key(cluster.config_path, "seeds", [f"127.0.0.1:{member_port}"])
            cluster.run("create", "/through-member", "--timeout", 60)
            wait_until(lambda: is_listening(seed_port), f"node 3 listens on port {seed_port}")
            set_key(cluster.config_path, "seeds", [f"127.0.0.1:{seed_port}"])
            result = cluster.run("create", "/through-seed", "--timeout", 5, expected_status=None)
        assert result.returncode == 0 or "timed out after 5 s" in result.stderr, result.stderr

    assert result.returncode == 0
