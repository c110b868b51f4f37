"""With the garbage queue off, a restore may give a location a second owner."""

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import wait_until


def back_up_files(create_cluster, backup_path):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    client.mkdir("/data")
    for index in range(2):
        client.create(f"/data/{index}", locations=[(7, index)])
    cluster.run("backup", backup_path)
    return cluster, client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="enable compares no locations")
def test_purge_of_a_trashed_original_queues_no_restored_location(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster, client = back_up_files(create_cluster, tmp_path / "backup")
        client.remove_tree("/data")
        cluster.run("restore", tmp_path / "backup", "--path", "/data")
        cluster.run("garbage", "enable", expected_status=None)
        (tree,) = client.list_trash()
        cluster.run("trash", "purge", tree.id)
        wait_until(lambda: not cluster.run_json("garbage", "status")["erasing_shards"],
                   "the tree is erased")
        status = cluster.run_json("garbage", "status")

    assert status["location_count"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the originals look like duplicates")
def test_merge_resumes_a_copy_of_renamed_files(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster, client = back_up_files(create_cluster, tmp_path / "backup")
        client.rename("/data", "/renamed")
        command = ["restore", tmp_path / "backup", "--path", "/data", "--to", "/copy"]
        cluster.run(*command)
        client.delete("/copy/1")
        result = cluster.run(*command, "--merge", expected_status=None)

    assert result.returncode == 0, result.stderr
