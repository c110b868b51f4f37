"""A client keeps running while all nodes return to older copies of their data directories."""

import shutil

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from node_processes import run_nodes
from test_copied_cluster import write_config_with_seed

LOST_WRITE_COUNT = 200


def can_look_up(client, path):
    try:
        client.lookup(path)
    except ridgeway.UnavailableError as error:
        assert "restored from an older disk" in str(error)
        return False
    return True


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a client leaves its history only for that of a seed")
def test_running_client_uses_accepted_copies_while_its_seed_is_down(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster = create_cluster()
        cluster.run("create", "/file")
        cluster.stop()
        for number in cluster.get_node_numbers():
            shutil.copytree(cluster.get_node_directory(number) / "data", tmp_path / str(number))
        cluster.start()
        with ridgeway.Client(cluster.config_path, timeout=60) as writer:
            for index in range(LOST_WRITE_COUNT):
                writer.create(f"/lost-{index}")
        # After these elections, even outdated routes name a log entry that follows those writes.
        for _ in range(2):
            cluster.stop()
            cluster.start()
        _, config_path = write_config_with_seed(cluster, 1)
        with ridgeway.Client(config_path, timeout=5) as client:
            client.lookup("/file")
            cluster.kill_all_nodes()
            for number in cluster.get_node_numbers():
                node_directory = cluster.get_node_directory(number)
                shutil.rmtree(node_directory / "data")
                shutil.move(tmp_path / str(number), node_directory / "data")
                cluster.run("--config", node_directory / "node.toml", "--accept-copy",
                            program="ridgewayd")
            with run_nodes(cluster, 2, 3):
                cluster.run("create", "/new", *write_config_with_seed(cluster, 2), "--timeout", 60)
                is_served = can_look_up(client, "/file")
    assert is_served
