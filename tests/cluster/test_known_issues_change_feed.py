"""A cursor of the change feed is ahead of the older copy from which the cluster continues."""

import shutil

import pytest
import ridgeway

from expected_failure import convert_setup_assertions


def is_cursor_expired(client, cursor):
    try:
        client.read_changes(cursor, timeout=0)
    except ridgeway.CursorExpiredError:
        return True
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an accepted older copy issues the feed's sequence numbers again")
def test_accepted_older_copy_expires_a_later_cursor(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster = create_cluster(node_count=1)
        data_directory = cluster.get_node_directory(1) / "data"
        cluster.run("changes", "enable")
        cluster.stop()
        shutil.copytree(data_directory, tmp_path / "copy")
        cluster.start()
        cluster.run("create", "/lost", "--timeout", 60)
        cursor = cluster.run("changes", "cursor", "--timeout", 60).stdout.strip()
        cluster.stop()
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "copy", data_directory)
        cluster.start("--accept-copy")
        client = ridgeway.Client(cluster.config_path, timeout=60)
        for number in range(10):
            client.create(f"/new-{number}")

    assert is_cursor_expired(client, cursor)
