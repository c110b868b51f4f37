"""The report of `admin recover-shard`."""

import subprocess

import ridgeway

from disaster import Disaster, remove_nodes_and_start_others, wait_until_maps_are_stored
from local_cluster import get_program_path, wait_until


def test_report_names_the_trash_of_a_shard_without_directories(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/data")
        client.create("/data/file")
        cluster.run("admin", "migrate", "/data", "--to", 2)
        client.remove_tree("/data")
    cluster.run("admin", "check")
    wait_until_maps_are_stored(cluster, tmp_path)
    cluster.stop_nodes(3)
    remove_nodes_and_start_others(cluster, [1, 2])
    output = cluster.run("admin", "recover-shard", 0, 1, 2, 3, "--accept-data-loss").stdout
    assert "shard 2 is recovered; its writes" in output
    assert "below:\n  the trash\nshard 3 is recovered, and owns no directory" in output


def test_report_covers_an_old_file_that_was_renamed_into_the_shard(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    disaster.stop_survivor()
    disaster.client.rename("/other/0", "/lost/renamed")
    disaster.client.update("/lost/renamed", size=1)
    disaster.cluster.run("admin", "check")
    disaster.lose_majority()
    result = disaster.cluster.run("admin", "recover-shard", *disaster.get_groups_without_majority(),
                                  "--accept-data-loss")
    assert disaster.client.lookup_many(["/other/0", "/lost/renamed"]) == [None, None]
    assert "may be missing at both paths; compare with a backup" in result.stdout


def test_report_outlasts_a_failed_output_and_a_migration(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    cluster = disaster.cluster
    disaster.lose_rename_of_collected_file()
    recover = ["admin", "recover-shard", *map(str, disaster.get_groups_without_majority()),
               "--accept-data-loss", "--accept-freed-data"]
    with open("/dev/full", "wb") as output_file:
        assert subprocess.run([get_program_path("ridgeway"), "--config", cluster.config_path,
                               *recover], stdout=output_file).returncode == 1
    (path,) = [path for path, _ in disaster.client.walk("/") if path.endswith("/freed")]
    cluster.run("admin", "migrate", path.removesuffix("/freed"), "--to", disaster.other_shard)
    report = cluster.run_json(*recover)
    assert {"kind": "data_freed", "path": path} in report["findings"]
    assert any("missing at both paths" in warning for warning in report["warnings"])


def test_report_names_a_seal_of_which_no_shard_has_a_trace(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    client, cluster = disaster.client, disaster.cluster
    sealed_path = '/lost/\x01a "é"'
    for path in (sealed_path, "/lost/reopened"):
        client.mkdir(path)
    disaster.stop_survivor()
    client.seal_tree("/lost/reopened")
    client.unseal_tree("/lost/reopened")
    client.seal_tree(sealed_path)
    wait_until(lambda: len(cluster.run_json("admin", "events", "--kind", "tree_sealed")) == 2,
               "the events of the seals")
    disaster.lose_majority()
    report = cluster.run_json("admin", "recover-shard", *disaster.get_groups_without_majority(),
                              "--accept-data-loss")
    assert report["findings"] == [{"kind": "unsealed", "path": sealed_path}]
