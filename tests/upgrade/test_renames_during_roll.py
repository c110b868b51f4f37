"""Directories move between shards whose leaders run different releases."""

import itertools

import pytest
import ridgeway

from mixed_cluster import CURRENT, FAILURE_DOMAINS, run_previous_cluster

pytestmark = pytest.mark.upgrades_from("0.3.0")


def test_directory_with_a_partition_enters_a_quota_on_either_release(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.wait_for_newest_feature_version()
        cluster.run("admin", "balancer", "off")
        cluster.run("admin", "upgrade", "hold")
        cluster.restart_nodes(FAILURE_DOMAINS[0], CURRENT)
        upgraded_ids = set(map(cluster.get_node_id, FAILURE_DOMAINS[0]))
        shards = {shard["leader"] in upgraded_ids: shard["id"]
                  for shard in cluster.get_status()["shards"]}
        assert len(shards) == 2, "one release leads all shards"
        with ridgeway.Client(cluster.config_path, timeout=30) as client:
            for source_shard, destination_shard in itertools.permutations(shards.values()):
                source, destination = f"/staging-{source_shard}", f"/team-{destination_shard}"
                for path, shard in [(source, source_shard), (f"{source}/data", destination_shard),
                                    (destination, destination_shard)]:
                    client.mkdir(path)
                    cluster.run("admin", "migrate", path, "--to", shard, "--timeout", 60)
                client.set_quota(destination, entries=1000)
                client.create(f"{source}/data/file")
                client.rename(f"{source}/data", f"{destination}/data")
                assert client.lookup(f"{destination}/data/file").type == "file"
