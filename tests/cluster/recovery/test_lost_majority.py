"""`admin recover-shard` and `backup --skip-unavailable`."""

from __future__ import annotations

import json
import re
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

import ridgeway
from disaster import FILE_COUNT, Disaster
from local_cluster import LocalCluster, wait_until

ClusterFactory = Callable[..., LocalCluster]


@pytest.fixture
def disaster(create_cluster: ClusterFactory) -> Disaster:
    return Disaster(create_cluster(node_count=5))


def test_two_emptied_disks_of_three_lose_nothing_that_the_survivor_has(
        create_cluster: ClusterFactory) -> None:
    cluster = create_cluster()
    client = ridgeway.Client(cluster.config_path, timeout=60)
    client.mkdir("/data")
    for index in range(FILE_COUNT):
        client.create(f"/data/{index}", locations=[(1, index)])
    cluster.run("admin", "split", "/data", "--fragments", 3)
    cluster.run("admin", "check")
    expected_entries = cluster.export_entries()
    cluster.stop_nodes(1, 2)
    for number in (1, 2):
        shutil.rmtree(cluster.get_node_directory(number) / "data")
    cluster.run("cluster", "start", "--directory", cluster.directory, "--timeout", 2,
                expected_status=1)

    refusal = cluster.run("admin", "recover-shard", 1, "--accept-data-loss", expected_status=1)
    assert "recover shard 0 first" in refusal.stderr
    runs = [cluster.run("admin", "recover-shard", shard, "--accept-data-loss", "--json")
            for shard in range(4)]
    assert "repeat each revocation of credentials" in runs[0].stderr
    results = [json.loads(run.stdout) for run in runs]
    assert [result["offline_shards"] for result in results] == [[], [1], [1, 2], []]
    assert results[-1]["check"]["ok"] and results[-1]["findings"] == []
    assert cluster.export_entries() == expected_entries

    client.create("/data/new")
    cluster.run("status", "--wait")
    cluster.stop_nodes(3)
    assert cluster.export_entries().keys() == {*expected_entries, "/data/new"}


def test_refusals_change_nothing(cluster: LocalCluster) -> None:
    for arguments, status, message in [([1], 2, "pass --accept-data-loss"),
                                       ([1, "--accept-data-loss"], 1, "needs no recovery"),
                                       ([0, "--accept-data-loss"], 1, "needs no recovery"),
                                       ([99, "--accept-data-loss"], 1, "has no shard 99"),
                                       (["one", "--accept-data-loss"], 2, "one")]:
        result = cluster.run("admin", "recover-shard", *arguments, expected_status=status)
        assert message in result.stderr
    assert cluster.run_json("admin", "events", "--kind", "node_revoked") == []


def test_survivor_that_is_behind_and_lost_nodes_that_return(disaster: Disaster) -> None:
    cluster, client = disaster.cluster, disaster.client
    cluster.run("garbage", "enable")
    client.create("/lost/revived", locations=[(7, 1)])
    client.create("/other/deleted", locations=[(7, 2)])
    disaster.stop_survivor()
    client.create("/lost/unreplicated")
    client.rename("/lost/0", "/other/renamed")
    client.rename("/lost/revived", "/other/revived")
    client.delete("/other/revived")
    client.delete("/other/deleted")
    cluster.run("admin", "migrate", "/lost/plain", "--to", disaster.other_shard)
    client.delete("/lost/plain/0")
    expected_paths = cluster.export_entries().keys() - {"/lost/unreplicated"} | {"/lost/revived"}
    disaster.lose_majority()

    output = cluster.run("admin", "recover-shard", *disaster.get_groups_without_majority(),
                         "--accept-data-loss").stdout
    assert "may be lost, in these directories and below:\n  /lost\n" in output
    assert output.endswith(": ok\n")
    # The survivor cannot tell this deleted file from one that was renamed before the migration.
    (lost_and_found,) = re.findall(r"^lost_and_found: (\S+):", output, re.MULTILINE)
    expected_paths |= {lost_and_found + path
                       for path in ["", "/lost", "/lost/plain", "/lost/plain/0"]}
    assert cluster.export_entries().keys() == expected_paths

    disaster.return_lost_nodes()
    cluster.run("status", "--wait")
    assert sorted(node["id"] for node in cluster.get_status()["nodes"])[3:] == [6, 7]
    assert list((cluster.get_node_directory(disaster.lost_nodes[0]) / "data").glob("discarded-*"))
    assert {path for path, _ in client.walk("/")} == expected_paths
    assert wait_until(lambda: client.read_garbage().locations, "delivery of garbage") == [(7, 2)]


def test_backup_skips_unavailable_shards(disaster: Disaster, create_cluster: ClusterFactory,
                                         tmp_path: Path) -> None:
    cluster = disaster.cluster
    expected_paths = {path for path in cluster.export_entries()
                      if Path(path).parent.name not in ("lost", "plain")}
    expected_paths |= {"/lost/plain", "/lost/plain/delegated"}
    disaster.lose_majority()
    backup_path = tmp_path / "partial.backup"
    refusal = cluster.run("backup", backup_path, "--timeout", 2, expected_status=1)
    assert "--skip-unavailable" in refusal.stderr and not backup_path.exists()
    assert '"/lost"' in cluster.run("backup", backup_path, "--skip-unavailable").stderr

    destination = create_cluster()
    assert "lacks the entries of shards" in destination.run("restore", backup_path).stderr
    assert destination.export_entries().keys() == expected_paths


def test_backup_without_any_majority_names_the_recovery(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.stop_nodes(2, 3)

    def has_no_leader():
        status = cluster.run_json("status", expected_status=None)
        return not any(shard["leader"] for shard in status["shards"])

    wait_until(has_no_leader, "no shard has a leader")
    result = cluster.run("backup", tmp_path / "backup", "--skip-unavailable", expected_status=1)
    assert "recover-shard' without a backup" in result.stderr
