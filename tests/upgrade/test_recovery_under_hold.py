"""A recovery that begins at feature version 5, whose log cannot mark the uncertain writes."""

import signal
import subprocess

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import get_program_path, reserve_ports
from mixed_cluster import CURRENT, FAILURE_DOMAINS, MixedCluster


@pytest.fixture(scope="module", params=[False, True], ids=["held", "raised"])
def recovery(request, tmp_path_factory):
    """Yields the cluster and the report, after only the survivor has logged the delete of /file.

    With the parameter True, the feature version rises before the recovery is complete.
    """
    directory = tmp_path_factory.mktemp("recovery")
    with reserve_ports() as base_port, pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", str(directory))
        cluster = MixedCluster(directory / "cluster", base_port)
        try:
            with convert_setup_assertions():
                report = recover_uncertain_delete(cluster, raises_version=request.param)
            yield cluster, report
        finally:
            cluster.kill_all_nodes()


def recover_uncertain_delete(cluster, raises_version):
    cluster.bootstrap()
    cluster.run("admin", "balancer", "off")
    cluster.run("admin", "upgrade", "hold")
    cluster.restart_nodes(cluster.get_node_numbers(), CURRENT, signal.SIGKILL)
    cluster.run("garbage", "enable")
    shards = cluster.get_status()["shards"]
    lost_numbers = [number for numbers in FAILURE_DOMAINS
                    if shards[0]["leader"] not in map(cluster.get_node_id, numbers)
                    for number in numbers]
    client = ridgeway.Client(cluster.config_path, timeout=3)
    client.create("/file", locations=[(7, 1)])
    cluster.signal_nodes(lost_numbers, signal.SIGSTOP)
    with pytest.raises(OSError):
        client.delete("/file")
    cluster.stop_nodes(*lost_numbers)
    recover = ["admin", "recover-shard", *map(str, range(len(shards) + 1)), "--accept-data-loss",
               "--accept-freed-data"]
    if raises_version:
        # A recovery that cannot print its report stays incomplete.
        with open("/dev/full", "w") as output:
            assert subprocess.call([get_program_path("ridgeway"), "--config", cluster.config_path,
                                    *recover], stdout=output) == 1
        cluster.run("admin", "upgrade", "resume")
        cluster.wait_for_newest_feature_version()
    report = cluster.run_json(*recover)
    assert "/file" not in cluster.export_entries()
    return report


def test_uncertain_write_frees_nothing(recovery):
    cluster, _ = recovery
    status = cluster.run_json("garbage", "status")
    assert (status["location_count"], status["suspensions"]) == (0, [])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the paths need feature version 6")
def test_uncertain_write_is_named(recovery):
    _, report = recovery
    assert "/file" in [finding["path"] for finding in report["findings"]]
