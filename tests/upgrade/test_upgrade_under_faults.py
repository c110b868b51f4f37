"""Nodes of two releases keep the guarantees under faults, and load each other's snapshots."""

import signal
import time

import pytest

from background_clients import repeat_bench, run_lifecycle_clients
from mixed_cluster import CURRENT, FAILURE_DOMAINS, PREVIOUS, RELEASES, run_previous_cluster
from snapshot_transfers import create_filler_entries, force_snapshots, get_group_ids, replace_disks

pytestmark = pytest.mark.upgrades_from("0.2.0", "0.3.0")

FAULT_DURATION_S = 1.5
# `verify` cannot tell the test's faults from a slow migration, so the write delay has no limit.
VERIFY_COMMANDS = [(release, ["verify", "--faults", "repartition", "--duration", 8, "--rate", 1000,
                              "--max-write-delay", 1_000_000, "--seed", seed])
                   for seed, release in enumerate(RELEASES)]


def pause_nodes(cluster, numbers):
    cluster.signal_nodes(numbers, signal.SIGSTOP)
    time.sleep(FAULT_DURATION_S)
    cluster.signal_nodes(numbers, signal.SIGCONT)


def crash_nodes(cluster, numbers, release=None):
    cluster.stop_nodes(*numbers)
    time.sleep(FAULT_DURATION_S)
    cluster.start_nodes(numbers, release)
    cluster.wait_until_settled()


def assert_backups_open_in_both_releases(cluster):
    for writer, reader in (RELEASES, RELEASES[::-1]):
        path = cluster.directory / f"{writer.name}.backup"
        cluster.run_with(writer, "backup", path)
        cluster.run_with(reader, "restore", path, "--verify-only")


def test_mixed_cluster_keeps_the_guarantees_under_faults(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        previous_version = cluster.wait_for_newest_feature_version()
        create_filler_entries(cluster)
        force_snapshots(cluster, FAILURE_DOMAINS)  # From now on, each new replica needs one.
        with (run_lifecycle_clients(cluster) as refusal_times_s,
              repeat_bench(cluster, VERIFY_COMMANDS) as reports):
            leader = cluster.get_controller_leader()
            first, second, third = sorted(FAILURE_DOMAINS, key=lambda numbers: leader in numbers)
            crash_nodes(cluster, first, CURRENT)
            assert cluster.releases[cluster.get_controller_leader()] == PREVIOUS
            cluster.run("admin", "upgrade", "hold")
            pause_nodes(cluster, third)
            assert replace_disks(cluster, first) == get_group_ids(cluster)
            cluster.assert_equal_replicas()

            crash_nodes(cluster, second, CURRENT)
            force_snapshots(cluster, [second])  # For the previous release to load.
            assert replace_disks(cluster, third) == get_group_ids(cluster)
            pause_nodes(cluster, first)
            cluster.assert_equal_replicas()
            assert_backups_open_in_both_releases(cluster)

            # The hold outlasts the restart of all nodes, of which none is of the previous release.
            crash_nodes(cluster, cluster.get_node_numbers(), CURRENT)
            pause_nodes(cluster, second)
            assert cluster.get_feature_versions() == {previous_version}
            for numbers in (first, second, third):
                crash_nodes(cluster, numbers, PREVIOUS)
                cluster.assert_equal_replicas(PREVIOUS)

            for numbers in (third, second, first):
                crash_nodes(cluster, numbers, CURRENT)
            upgrade_time_s = time.monotonic()
            cluster.run("admin", "upgrade", "resume")
            crash_nodes(cluster, [cluster.get_controller_leader()])
            assert cluster.wait_for_newest_feature_version() > previous_version
            crash_nodes(cluster, cluster.get_node_numbers())

        # Only nodes of 0.2.0 fail a write while they cannot confirm a full quota.
        assert [time_s for time_s in refusal_times_s
                if time_s > upgrade_time_s or PREVIOUS.version != "0.2.0"] == []
        assert {report["verdict"] for report in reports} == {"passed"}
        assert sum(report["operations"] for report in reports) > 10_000
        assert sum(report["partition_changes"] for report in reports) > 0
        cluster.assert_equal_replicas()
