"""A node has moved with a copy of its data directory, and the original starts again."""

import shutil
import time

import pytest

from expected_failure import convert_setup_assertions
from node_processes import run_nodes
from test_moved_nodes import PORT_OFFSET, set_key


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="nothing stops a second process with the same node id")
def test_only_one_process_keeps_a_node_id(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster = create_cluster()
        cluster.run("status", "--wait", "--timeout", 60)
        cluster.stop_nodes(3)
        config_path = cluster.get_node_directory(3) / "node.toml"
        original_config = config_path.read_text()
        shutil.copytree(cluster.get_node_directory(3) / "data", tmp_path / "copy")
        set_key(config_path, "data_directory", str(tmp_path / "copy"))
        for key in ("listen_address", "advertise_address"):
            set_key(config_path, key, f"127.0.0.1:{cluster.get_node_port(3) + PORT_OFFSET}")
        set_key(config_path, "metrics_address",
                f"127.0.0.1:{cluster.get_node_port(3) + PORT_OFFSET + 1}")
        with run_nodes(cluster, 3) as (moved,):
            cluster.run("status", "--wait", "--timeout", 60)
            assert moved.poll() is None
            config_path.write_text(original_config)
            with run_nodes(cluster, 3) as (original,):
                time.sleep(5)
                exit_statuses = [moved.poll(), original.poll()]

    assert exit_statuses.count(None) == 1
