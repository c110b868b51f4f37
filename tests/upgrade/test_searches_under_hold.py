"""Below feature version 7 no verification runs, so the commands search for second owners."""

import signal

import pytest
import ridgeway

from mixed_cluster import CURRENT, run_previous_cluster
from test_garbage import create_files, drain_garbage
from test_suspension_under_hold import end_suspension, kill_import_during_its_suspension

pytestmark = pytest.mark.upgrades_from("0.2.0", "0.3.0")


@pytest.fixture
def cluster(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as held_cluster:
        held_cluster.run("admin", "upgrade", "hold")
        held_cluster.restart_nodes(held_cluster.get_node_numbers(), CURRENT, signal.SIGKILL)
        yield held_cluster


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/data", range(4))
        yield opened_client


def test_enable_refuses_copies_and_cancels_their_entries(cluster, client):
    client.create("/copy", locations=[(7, 1), (7, 100)])
    assert '"/copy", "/data/1"' in cluster.run("garbage", "enable", expected_status=1).stderr
    assert not cluster.run_json("garbage", "status")["enabled"]
    cluster.run("garbage", "enable", "--skip-check")
    client.delete("/copy")
    cluster.run("garbage", "disable")
    cluster.run("garbage", "enable")
    assert drain_garbage(cluster, client) == [100]


def test_copies_keep_the_delivery_suspended(cluster, client, tmp_path):
    cluster.run("garbage", "enable")
    client.create("/copy", locations=[(7, 2)])
    kill_import_during_its_suspension(cluster, tmp_path / "input.csv")
    assert '"/copy", "/data/2"' in end_suspension(cluster, expected_status=1).stderr
    client.delete_many(["/copy", "/data/1", "/data/3"])
    client.create("/file", locations=[(7, 1)], replace=True)
    assert drain_garbage(cluster, client) == []
    end_suspension(cluster)
    assert drain_garbage(cluster, client) == [3]

    errors = cluster.run("import", "-", "--mirror", "/mirror", "--expected-count", 1,
                         stdin=b"path,locations\n/mirror/copy,7:0\n", expected_status=1).stderr
    assert "garbage resume shared-locations" in errors
    client.delete("/mirror/copy")
    assert drain_garbage(cluster, client) == []
    cluster.run("garbage", "resume", "shared-locations")
    assert cluster.run_json("garbage", "status")["location_count"] == 0
