"""`admin recover-shard` and the owners of locations."""

import time

import pytest

from disaster import Disaster, run_additional_nodes
from http_pages import fetch_page
from local_cluster import wait_until


@pytest.fixture
def disaster(create_cluster):
    return Disaster(create_cluster(node_count=5))


def recover_shards(disaster, groups, *arguments, expected_status=0):
    result = disaster.cluster.run_json("admin", "recover-shard", *groups, "--accept-data-loss",
                                       *arguments, expected_status=expected_status)
    return [(finding["kind"], finding["path"]) for finding in result["findings"]]


def test_file_with_freed_data_goes_to_lost_and_found(disaster):
    disaster.lose_rename_of_collected_file()
    groups = disaster.get_groups_without_majority()
    refusal = disaster.cluster.run("admin", "recover-shard", *groups, "--accept-data-loss",
                                   expected_status=1)
    assert "stays offline" in refusal.stderr and "--accept-freed-data" in refusal.stderr
    (_, lost_and_found), *findings = recover_shards(disaster, groups, "--accept-freed-data")
    assert findings == [("data_freed", f"{lost_and_found}/lost/freed")]
    freed, intact = disaster.client.lookup_many(["/lost/freed", "/lost/intact"])
    assert freed is None and intact.locations == [(7, 2)]


def test_health_page_reports_a_shard_that_stays_offline(disaster):
    disaster.lose_rename_of_collected_file()
    groups = disaster.get_groups_without_majority()
    disaster.cluster.run("admin", "recover-shard", *groups, "--accept-data-loss", expected_status=1)

    def fetch_health():
        return fetch_page(disaster.cluster, "/health", disaster.survivor)

    wait_until(lambda: "is offline" in fetch_health()[1], "/health names the offline shard")
    assert fetch_health()[0] == 503
    recover_shards(disaster, groups, "--accept-freed-data")
    wait_until(lambda: fetch_health() == (200, "ok\n"), "/health reports no problem")


def test_locations_of_restored_files_on_other_shards_are_not_delivered(disaster, tmp_path):
    cluster, client = disaster.cluster, disaster.client
    cluster.run("garbage", "enable", "--delay", 3600)
    client.mkdir("/lost/data")
    for name, number in [("data/queued", 1), ("data/shared", 2), ("obsolete", 3)]:
        client.create(f"/lost/{name}", locations=[(7, number)])
    cluster.run("backup", tmp_path / "backup")
    client.delete("/lost/data/queued")
    client.delete("/lost/obsolete")
    disaster.stop_survivor()
    client.delete("/lost/data/shared")
    cluster.run("restore", tmp_path / "backup", "--path", "/lost/data")
    cluster.run("admin", "migrate", "/lost/data", "--to", disaster.other_shard)
    disaster.lose_majority()

    groups = disaster.get_groups_without_majority()
    (_, lost_and_found), *findings = recover_shards(disaster, groups, expected_status=1)
    stale_path = f"{lost_and_found}/lost/data/shared"
    assert findings == [("shared_location", stale_path), ("shared_location", "/lost/data/shared")]
    client.delete(stale_path)
    assert recover_shards(disaster, groups) == [("lost_and_found", lost_and_found)]
    refusal = cluster.run("admin", "recover-shard", *groups, "--accept-data-loss",
                          expected_status=1)
    assert "needs no recovery" in refusal.stderr

    cluster.run("status", "--wait")
    cluster.run("garbage", "enable", "--delay", 0)
    assert wait_until(lambda: client.read_garbage().locations, "garbage") == [(7, 3)]


def test_files_may_share_a_location_while_the_queue_is_off(disaster):
    disaster.cluster.run("garbage", "enable")
    disaster.cluster.run("garbage", "disable")
    for path in ["/lost/original", "/other/copy"]:
        disaster.client.create(path, locations=[(7, 1)])
    disaster.stop_survivor()
    disaster.lose_majority()
    assert recover_shards(disaster, disaster.get_groups_without_majority()) == []


def lose_shard_with_shared_location(disaster):
    for path in ["/lost/original", "/other/copy"]:
        disaster.client.create(path, locations=[(7, 1)])
    disaster.stop_survivor()
    disaster.lose_majority()
    return disaster.get_groups_without_majority()


def test_recovery_names_the_files_that_share_a_location_while_the_queue_is_off(disaster):
    disaster.cluster.run("garbage", "enable")
    disaster.cluster.run("garbage", "disable")
    groups = lose_shard_with_shared_location(disaster)
    result = disaster.cluster.run_json("admin", "recover-shard", *groups, "--accept-data-loss")
    for path in ["/lost/original", "/other/copy"]:
        assert any(path in warning for warning in result["warnings"])


@pytest.mark.parametrize("is_renamed", [False, True])
def test_shared_location_is_found_after_the_recovered_file_has_moved(disaster, is_renamed):
    disaster.cluster.run("garbage", "enable")
    disaster.client.create("/other/single-owner", locations=[(7, 2), (8, 2), (7, 2)])
    groups = lose_shard_with_shared_location(disaster)
    recover_shards(disaster, groups, expected_status=1)
    path = "/other/original" if is_renamed else "/lost/original"
    if is_renamed:
        disaster.client.rename("/lost/original", path)
    else:
        disaster.cluster.run("admin", "migrate", "/lost", "--to", disaster.other_shard)
    assert sorted(recover_shards(disaster, groups, expected_status=1)) == sorted(
        [("shared_location", path), ("shared_location", "/other/copy")])
    disaster.client.delete(path)
    assert recover_shards(disaster, groups) == []


def test_only_the_recovery_ends_its_suspension_also_on_a_new_shard(disaster):
    cluster, client = disaster.cluster, disaster.client
    cluster.run("garbage", "enable")
    groups = lose_shard_with_shared_location(disaster)
    recover_shards(disaster, groups, expected_status=1)
    with run_additional_nodes(cluster, disaster.survivor, count=3):
        wait_until(lambda: len(cluster.get_status()["shards"]) == 6, "a new shard")
        cluster.run("admin", "migrate", "/lost", "--to", 6, "--timeout", 60)
        client.create("/lost/obsolete", locations=[(7, 2)])
        client.delete("/lost/original")
        client.delete("/lost/obsolete")
        cluster.run("status", "--wait", "--timeout", 120)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            assert not client.read_garbage().locations
        refusal = cluster.run("garbage", "resume", "recover-shard", expected_status=1)
        assert "'ridgeway admin recover-shard' again" in refusal.stderr
        recover_shards(disaster, groups)
        assert wait_until(lambda: client.read_garbage().locations, "garbage") == [(7, 2)]
