"""The documented upgrade, and the way back, fail no request of either release's clients."""

import signal
import time

import pytest

from background_clients import repeat_bench, run_lifecycle_clients
from local_cluster import wait_until
from mixed_cluster import (CURRENT, FAILURE_DOMAINS, PREVIOUS, RELEASES, SETTLING_TIMEOUT_S,
                           run_previous_cluster)

pytestmark = pytest.mark.upgrades_from("0.2.0", "0.3.0")

PEAK_RATE = 4000
LOAD_TIME_PER_STEP_S = 1.5


def get_peak_arguments(seed, rate, duration_s):
    return ["run", "peak", "--entries", 20_000, "--clients", 200, "--processes", 1,
            "--seed", seed, "--rate", rate, "--duration", duration_s]


# The previous release has two runs of different lengths, so that one covers the other's restart.
PEAK_COMMANDS = [(PREVIOUS, get_peak_arguments(1, PEAK_RATE, duration_s=20)),
                 (PREVIOUS, get_peak_arguments(2, PEAK_RATE, duration_s=12)),
                 (CURRENT, get_peak_arguments(3, PEAK_RATE / 4, duration_s=15))]


def wait_for_previous_clients(cluster):
    wait_until(lambda: PEAK_RATE / 2 < sum(node["lookups_per_second"] or 0
                                           for node in cluster.get_status()["nodes"]),
               "the clients of the previous release send their load")


def roll_cluster(cluster, release):
    for numbers in FAILURE_DOMAINS:
        wait_for_previous_clients(cluster)
        cluster.restart_nodes(numbers, release)
        time.sleep(LOAD_TIME_PER_STEP_S)
        cluster.assert_equal_replicas(release)


def assert_rollback_is_refused(cluster, node_number):
    cluster.stop_nodes(node_number, signal_number=signal.SIGTERM)
    result = cluster.run("--config", cluster.get_node_config_path(node_number), expected_status=2,
                         program=PREVIOUS.get_program_path("ridgewayd"), timeout_s=60)
    assert "version_mismatch" in result.stderr
    cluster.start_nodes([node_number])
    cluster.wait_until_settled()


def test_upgrade_and_rollback_fail_no_request(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        previous_version = cluster.wait_for_newest_feature_version()
        with (run_lifecycle_clients(cluster) as refusal_times_s,
              repeat_bench(cluster, PEAK_COMMANDS) as reports):
            cluster.run("admin", "upgrade", "hold")
            for release in (CURRENT, PREVIOUS, CURRENT):
                roll_cluster(cluster, release)
                assert cluster.get_feature_versions() == {previous_version}

            wait_for_previous_clients(cluster)
            cluster.run("admin", "upgrade", "resume")
            assert cluster.wait_for_newest_feature_version() > previous_version
            assert_rollback_is_refused(cluster, node_number=1)
            reports.append(cluster.run_with(PREVIOUS, *get_peak_arguments(4, PEAK_RATE, 3),
                                            program="ridgeway-bench"))

        assert refusal_times_s == []
        for report in reports:
            assert (report["wrong_answers"], report["failures_by_error"]) == (0, {})
            assert report["failed_requests"] == 0 and report["write"]["count"] > 0
        for release in RELEASES:
            cluster.assert_equal_replicas(release)


def test_leaderships_return_to_restarted_nodes_of_either_release(tmp_path):
    """Without load no node lacks CPU time, so each step waits for the preferred leaders."""
    def has_leader_on_each_node():
        return all(node["leader_count"] == 1 for node in cluster.get_status()["nodes"])

    with run_previous_cluster(tmp_path / "cluster") as cluster:
        # The first domain gets its leaderships from old nodes, and the last one from new nodes.
        for numbers, release in zip(FAILURE_DOMAINS, (CURRENT, CURRENT, PREVIOUS)):
            cluster.restart_nodes(numbers, release)
            wait_until(has_leader_on_each_node, "each node leads one shard", SETTLING_TIMEOUT_S)
