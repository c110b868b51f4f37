"""The features of version 6 keep working, with equal replicas, through an upgrade from 0.3.0."""

import json
import time

import pytest

from mixed_cluster import CURRENT, FAILURE_DOMAINS, PREVIOUS, RELEASES, run_previous_cluster

pytestmark = pytest.mark.upgrades_from("0.3.0")

# The controller checks four times a second whether it can raise the version.
RAISE_DELAY_S = 1


def run_command(cluster, release, *arguments, **options):
    return cluster.run(*arguments, "--timeout", 60, program=release.get_program_path("ridgeway"),
                       **options).stdout


def read_changes(cluster, release, cursor):
    """Returns the paths of the changes after `cursor`, and the next cursor."""
    output = run_command(cluster, release, "changes", "read", "--cursor", cursor)
    lines = [json.loads(line) for line in output.splitlines()]
    return sorted(line["path"] for line in lines if "path" in line), lines[-1]["cursor"]


def publish_dataset(cluster, release, number):
    """Writes a sealed version on shard 2 and its clone. Returns the directory of both."""
    root = f"/dataset-{number}"
    run_command(cluster, release, "import", "-",
                stdin=f"path,locations\n{root}/v1/file,7:{number}\n".encode())
    run_command(cluster, release, "admin", "migrate", f"{root}/v1", "--to", 2)
    run_command(cluster, release, "seal", "set", f"{root}/v1")
    run_command(cluster, release, "clone", f"{root}/v1", f"{root}/v2")
    return root


def assert_import_marks_another_owner(cluster, number):
    run_command(cluster, CURRENT, "import", "-",
                stdin=f"path,locations\n/owner-{number},7:0\n".encode())
    assert cluster.run_json("lookup", f"/owner-{number}")["is_shared"]


def test_feed_cursors_and_clones_survive_the_upgrade(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        previous_version = cluster.wait_for_newest_feature_version()
        cluster.run("admin", "balancer", "off")
        cluster.run("admin", "upgrade", "hold")
        run_command(cluster, PREVIOUS, "changes", "enable")
        publish_dataset(cluster, PREVIOUS, 0)
        cursor = run_command(cluster, PREVIOUS, "changes", "cursor").strip()

        def check_features(number):
            """Each release continues from a cursor of the other."""
            nonlocal cursor
            writer, reader = RELEASES[number % 2], RELEASES[1 - number % 2]
            run_command(cluster, writer, "changes", "enable")
            root = publish_dataset(cluster, writer, number)
            assert_import_marks_another_owner(cluster, number)
            paths, next_cursor = read_changes(cluster, reader, cursor)
            assert {f"{root}/v1/file", f"/owner-{number}"} <= set(paths)
            assert not any(path.startswith(f"/dataset-{number - 1}") for path in paths)
            assert read_changes(cluster, writer, cursor)[0] == paths
            cursor = next_cursor
            for release in RELEASES:
                cluster.assert_equal_replicas(release)

        steps = [(numbers, CURRENT) for numbers in FAILURE_DOMAINS]
        steps += [(FAILURE_DOMAINS[0], PREVIOUS), (FAILURE_DOMAINS[0], CURRENT)]
        for number, (numbers, release) in enumerate(steps, 1):
            cluster.restart_nodes(numbers, release)
            check_features(number)
        time.sleep(RAISE_DELAY_S)
        assert cluster.get_feature_versions() == {previous_version}

        cluster.run("admin", "upgrade", "resume")
        assert cluster.wait_for_newest_feature_version() > previous_version
        for number in (6, 7):
            check_features(number)
            cluster.restart_nodes(cluster.get_node_numbers())
        check_features(8)
