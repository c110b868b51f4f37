"""A cursor of the change feed is valid only in the history of the cluster that has issued it."""

import shutil

import pytest
import ridgeway


def copy_data_directory(cluster, copy_path):
    cluster.stop()
    shutil.copytree(cluster.get_node_directory(1) / "data", copy_path)
    cluster.start()


def accept_copy(cluster, copy_path):
    data_directory = cluster.get_node_directory(1) / "data"
    cluster.stop()
    shutil.rmtree(data_directory)
    shutil.copytree(copy_path, data_directory)
    cluster.start("--accept-copy")
    return ridgeway.Client(cluster.config_path, timeout=60)


def get_cursor(cluster):
    return cluster.run("changes", "cursor", "--timeout", 60).stdout.strip()


@pytest.mark.parametrize("new_count", [0, 1, 10])
def test_accepted_older_copy_expires_only_a_later_cursor(create_cluster, tmp_path, new_count):
    cluster = create_cluster(node_count=1)
    cluster.run("changes", "enable")
    cluster.run("create", "/kept")
    earlier_cursor = get_cursor(cluster)
    copy_data_directory(cluster, tmp_path / "copy")
    cluster.run("create", "/lost", "--timeout", 60)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        later_cursors = [get_cursor(cluster), client.read_changes(earlier_cursor).cursor]
    client = accept_copy(cluster, tmp_path / "copy")
    new_paths = [f"/new-{number}" for number in range(new_count)]
    for path in new_paths:
        client.create(path)

    for cursor in later_cursors:
        with pytest.raises(ridgeway.CursorExpiredError):
            client.read_changes(cursor, timeout=0)
    changes = client.read_changes(earlier_cursor, timeout=0).changes
    assert [change.path for change in changes] == new_paths


def test_copy_from_before_the_feed_was_enabled_expires_each_cursor(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    copy_data_directory(cluster, tmp_path / "copy")
    cluster.run("changes", "enable", "--timeout", 60)
    cursor = get_cursor(cluster)
    client = accept_copy(cluster, tmp_path / "copy")
    client.create("/unrecorded")
    cluster.run("changes", "enable")
    with pytest.raises(ridgeway.CursorExpiredError):
        client.read_changes(cursor, timeout=0)
