"""A node has moved with a copy of its data directory, and the original starts again."""

import contextlib
import shutil
import signal
import subprocess

import pytest

from local_cluster import wait_until
from node_processes import run_nodes
from test_moved_nodes import PORT_OFFSET, set_key


@pytest.fixture
def moved_node(create_cluster, tmp_path):
    """Yields a cluster and the moved process of its node 3. `run_nodes` starts the original."""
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
        config_path.write_text(original_config)
        yield cluster, moved


def test_original_forms_no_second_majority(moved_node):
    cluster, moved = moved_node
    with run_nodes(cluster, 3) as (original,):
        with contextlib.suppress(subprocess.TimeoutExpired):
            original.wait(timeout=10)
        # The original takes over if a busy host has stalled the moved process.
        first, second = (moved, original) if moved.poll() is None else (original, moved)
        second.send_signal(signal.SIGSTOP)
        cluster.run("status", "--wait", "--timeout", 60)
        cluster.stop_nodes(2)
        cluster.run("create", "/file", "--timeout", 60)
        cluster.stop_nodes(1)
        first.kill()
        second.send_signal(signal.SIGCONT)
        with run_nodes(cluster, 2):
            result = cluster.run("lookup", "/file", "--timeout", 5, expected_status=None)
            assert "unavailable" in result.stderr
            with run_nodes(cluster, 1):
                cluster.run("lookup", "/file", "--timeout", 60)


def test_paused_process_exits_after_the_original_has_replaced_it(moved_node):
    cluster, moved = moved_node
    cluster.run("create", "/file")
    moved.send_signal(signal.SIGSTOP)
    with run_nodes(cluster, 3) as (original,):
        cluster.run("status", "--wait", "--timeout", 60)
        moved.send_signal(signal.SIGCONT)
        wait_until(moved.poll, "the exit of the moved process")
        cluster.stop_nodes(1)
        cluster.run("lookup", "/file", "--timeout", 60)
        assert original.poll() is None
    log_text = (cluster.get_node_directory(3) / "ridgewayd.log").read_text()
    assert "with a copy of this data directory" in log_text
