"""A recovery under an upgrade hold writes only log entries that the previous release can apply."""

import signal

import pytest
import ridgeway

from local_cluster import reserve_ports, wait_until
from mixed_cluster import CURRENT, FAILURE_DOMAINS, PREVIOUS, MixedCluster

pytestmark = pytest.mark.upgrades_from("0.3.0")


@pytest.fixture
def cluster(tmp_path):
    with reserve_ports() as base_port:
        cluster = MixedCluster(tmp_path / "cluster", base_port)
        try:
            cluster.bootstrap()
            cluster.wait_for_newest_feature_version()
            cluster.run("admin", "balancer", "off")
            cluster.run("admin", "upgrade", "hold")
            cluster.restart_nodes(cluster.get_node_numbers(), CURRENT, signal.SIGKILL)
            yield cluster
        finally:
            cluster.kill_all_nodes()
            print(cluster.get_log_tails())  # pytest shows this only after a failure.


def test_previous_release_replays_the_removal_of_a_duplicate(cluster):
    survivor_numbers, *lost_domains = FAILURE_DOMAINS
    shards = cluster.get_status()["shards"]
    for path, number in zip(("/source", "/destination"), survivor_numbers):
        node_id = cluster.get_node_id(number)
        shard = next(shard["id"] for shard in shards if node_id in shard["replicas"])
        cluster.run("mkdir", path)
        cluster.run("admin", "migrate", path, "--to", shard, "--timeout", 60)
    cluster.run("create", "/source/file")
    cluster.assert_equal_replicas()
    cluster.stop_nodes(survivor_numbers[0])
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.rename("/source/file", "/destination/file")
    cluster.run("admin", "check", expected_status=None)  # The other survivor applies the rename.
    cluster.stop_nodes(*[number for numbers in lost_domains for number in numbers])
    cluster.start_nodes(survivor_numbers[:1])
    wait_until(lambda: cluster.run("status", "--json", expected_status=None).stdout, "a status")
    report = cluster.run_json("admin", "recover-shard", *range(len(shards) + 1),
                              "--accept-data-loss", "--accept-freed-data")
    assert report["duplicate_count"] == 1
    cluster.stop_nodes(*survivor_numbers)
    cluster.start_nodes(survivor_numbers, PREVIOUS)
    with ridgeway.Client(cluster.config_path, timeout=30) as client:
        for path in ("/source", "/destination"):
            client.create(f"{path}/later")
    assert sum(path.endswith("/file") for path in cluster.export_entries()) == 1
    cluster.assert_no_node_has_exited()
