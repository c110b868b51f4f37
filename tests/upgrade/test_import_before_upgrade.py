"""The current command imports no location that a node of the previous release has delivered."""

import pytest
import ridgeway

from mixed_cluster import PREVIOUS, run_previous_cluster


def free_file_and_later_locations(client, path):
    client.delete(path)
    for index in range(33):
        client.create("/later", locations=[(8, 1000 * index + offset) for offset in range(1000)])
        client.delete("/later")
    remaining_count = 33_001
    while remaining_count > 0:
        batch = client.read_garbage(limit=50_000)
        client.acknowledge_garbage(batch)
        remaining_count -= len(batch.locations)


@pytest.mark.upgrades_from("0.2.0", "0.3.0")
def test_import_refuses_a_delivery_that_an_old_leader_does_not_report(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run_with(PREVIOUS, "garbage", "enable", "--delay", 0)
        cluster.run("mkdir", "/data")
        cluster.run("create", "/data/file", "--location", "7:1")
        export = cluster.run("export", "/data").stdout
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            free_file_and_later_locations(client, "/data/file")
        result = cluster.run("import", "-", stdin=export.encode(), expected_status=1)
        assert "may have been freed" in result.stderr
        cluster.run("import", "-", stdin=b"path,locations\n/data/new,7:2\n")
        assert list(cluster.export_entries("/data")) == ["/data/new"]
