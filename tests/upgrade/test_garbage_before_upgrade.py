"""The known faults of the garbage queue while nodes or commands run a previous release."""

import subprocess

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from mixed_cluster import CURRENT, PREVIOUS, run_previous_cluster
from test_import_before_upgrade import free_file_and_later_locations, run_current_cluster


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def queue_location_of_live_file(cluster):
    cluster.run("garbage", "enable", "--delay", 0)
    for path in ["/file", "/copy"]:
        cluster.run("create", path, "--location", "7:1")
    cluster.run("rm", "/copy")


def export_data(cluster, output_path):
    with open(output_path, "wb") as output:
        subprocess.run([CURRENT.get_program_path("ridgeway"), "--config", cluster.config_path,
                        "export", "/data"], stdout=output, check=True)


@pytest.mark.upgrades_from("0.3.0")
@expect_failure("the queue is not verified")
def test_old_nodes_deliver_no_location_of_a_live_file(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        with convert_setup_assertions():
            queue_location_of_live_file(cluster)
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            assert client.read_garbage().locations == []


@pytest.mark.upgrades_from("0.3.0")
@expect_failure("that command makes no search")
def test_old_disable_removes_the_locations_of_existing_files(tmp_path):
    with run_current_cluster(tmp_path / "cluster") as cluster:
        with convert_setup_assertions():
            queue_location_of_live_file(cluster)
        subprocess.run([PREVIOUS.get_program_path("ridgeway"), "--config", cluster.config_path,
                        "garbage", "disable"], check=True)
        assert cluster.run_json("garbage", "status")["location_count"] == 0


@pytest.mark.upgrades_from("0.2.0")
@expect_failure("a leader of 0.2.0 lists no delivery")
def test_import_refuses_a_listing_with_a_location_that_an_old_leader_has_delivered(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        with convert_setup_assertions(), ridgeway.Client(cluster.config_path, timeout=60) as client:
            cluster.run("garbage", "enable", "--delay", 0)
            client.create("/file", locations=[(7, 1)])
            client.delete("/file")
            batch = client.read_garbage()
            assert batch.locations == [(7, 1)]
            client.acknowledge_garbage(batch)
        cluster.run("import", "-", stdin=b"path,locations\n/file,7:1\n", expected_status=1)


@pytest.mark.upgrades_from("0.3.0")
@expect_failure("that leader dates no delivery at a delay of 0")
def test_import_accepts_a_new_export_after_an_old_leader_has_forgotten_a_delivery(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        with convert_setup_assertions(), ridgeway.Client(cluster.config_path, timeout=60) as client:
            cluster.run("garbage", "enable", "--delay", 0)
            client.mkdir("/data")
            for object_id in [1, 2]:
                client.create(f"/data/{object_id}", locations=[(7, object_id)])
            free_file_and_later_locations(client, "/data/1")
            export_data(cluster, tmp_path / "export.jsonl")
            client.delete("/data/2")
        cluster.run("import", tmp_path / "export.jsonl")
