"""`admin upgrade hold` and the versions in `status`, with nodes and clients of both releases."""

import time

import pytest
from mixed_cluster import CURRENT, PREVIOUS, run_previous_cluster

# The controller checks four times a second whether it can raise the version.
RAISE_DELAY_S = 1
CURRENT_FEATURE_VERSION = 7


@pytest.fixture
def cluster(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster


def set_hold(cluster, is_held):
    result = cluster.run_json("admin", "upgrade", "hold" if is_held else "resume")
    assert result["upgrade_held"] is is_held
    return result["feature_version"]


def assert_version_stays(cluster, version):
    time.sleep(RAISE_DELAY_S)
    assert cluster.get_feature_versions() == {version}


def test_hold_before_the_upgrade_survives_a_rollback(cluster):
    for is_held in (True, False, True):
        old_version = set_hold(cluster, is_held)
    assert cluster.get_status()["upgrade_held"] is None
    # After the rollback, an old leader finds that every node has reported the new version.
    for release in (CURRENT, PREVIOUS, CURRENT):
        cluster.restart_nodes(cluster.get_node_numbers(), release)
        assert_version_stays(cluster, old_version)
    assert cluster.get_status()["upgrade_held"] is True
    assert f"feature version {old_version}, held" in cluster.run("status").stdout
    assert {CURRENT_FEATURE_VERSION} == {
        node["newest_feature_version"] for node in cluster.run_with(PREVIOUS, "status")["nodes"]}

    assert set_hold(cluster, False) == CURRENT_FEATURE_VERSION
    assert cluster.wait_for_newest_feature_version() == CURRENT_FEATURE_VERSION
    assert "cannot return" in cluster.run("admin", "upgrade", "hold").stderr
    time.sleep(RAISE_DELAY_S)
    cluster.stop_nodes(6)
    result = cluster.run("--config", cluster.get_node_config_path(6), expected_status=None,
                         program=PREVIOUS.get_program_path("ridgewayd"), timeout_s=30)
    assert result.returncode != 0 and "version_mismatch" in result.stderr


def test_hold_from_a_new_leader_is_kept_and_ended_by_an_old_one(cluster):
    status = cluster.get_status()
    last_number = next(number for number in cluster.get_node_numbers()
                       if cluster.get_node_id(number) not in status["controller"]["replicas"])
    cluster.restart_nodes(sorted(set(cluster.get_node_numbers()) - {last_number}), CURRENT)
    old_version = set_hold(cluster, True)
    cluster.restart_nodes(cluster.get_node_numbers(), PREVIOUS)
    cluster.run("admin", "balancer", "off")  # The old leader rewrites the settings.
    cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
    assert_version_stays(cluster, old_version)

    cluster.restart_nodes(cluster.get_node_numbers(), PREVIOUS)
    assert set_hold(cluster, False) == old_version
    cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
    assert cluster.wait_for_newest_feature_version() == CURRENT_FEATURE_VERSION
    assert cluster.get_status()["upgrade_held"] is False


def test_status_through_old_seeds_shows_the_hold(cluster):
    old_version = set_hold(cluster, True)
    cluster.restart_nodes([2], CURRENT)
    status = cluster.get_status()
    assert status["upgrade_held"] is True
    assert (sorted(node["newest_feature_version"] for node in status["nodes"])
            == [old_version] * 5 + [CURRENT_FEATURE_VERSION])


def test_status_shows_client_versions_by_credential(cluster):
    old_version = set_hold(cluster, True)
    cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
    releases_by_name = {"old": [PREVIOUS], "new": [CURRENT], "both": [PREVIOUS, CURRENT]}
    for name, releases in releases_by_name.items():
        config_path = cluster.issue_config(cluster.directory, name, "--role", "admin",
                                           authority_path=cluster.directory / "ca.pem")
        for release in releases * 2:  # The second run has a cached ticket, and uses UDP.
            cluster.run_with(release, "lookup", "/", "--config", config_path)
    clients = [client for client in cluster.get_status()["clients"]
               if client["credential"] != "admin"]
    assert sorted((client["credential"], client["feature_version"]) for client in clients) == [
        ("both", old_version), ("both", CURRENT_FEATURE_VERSION),
        ("new", CURRENT_FEATURE_VERSION), ("old", old_version)]
    assert all(abs(client["last_seen_at_s"] - time.time()) < 120 for client in clients)
    text = cluster.run("status").stdout
    print(text)
    assert ["old", str(old_version)] in [line.split()[:2] for line in text.splitlines()]
