"""The data directories and the backup of every release open in this build."""

import pytest

from local_cluster import VERSION
from release_fixture import (BACKUP_NAME, FIXTURES_DIRECTORY, NODE_COUNT, describe_cluster,
                             read_expected_description, replace_data)

for_each_release = pytest.mark.parametrize(
    "fixture_directory", sorted(FIXTURES_DIRECTORY.glob("*/")), ids=lambda path: path.name)


def test_this_version_has_a_fixture():
    assert (FIXTURES_DIRECTORY / VERSION).is_dir(), "run scripts/make-release-fixture"


@for_each_release
def test_data_directories_open(create_cluster, fixture_directory):
    cluster = create_cluster(NODE_COUNT)
    cluster.stop()
    replace_data(cluster, fixture_directory)
    cluster.start()
    summary, *entries = read_expected_description(fixture_directory)
    assert describe_cluster(cluster) == [summary, *entries]

    # No replica may have been rebuilt from the others.
    assert list(cluster.directory.glob("node-*/data/discarded-*")) == []
    assert "level=error" not in cluster.get_log_tails(line_count=10_000)
    report = cluster.run_json("admin", "check")
    assert report["ok"] and report["unchecked_replicas"] == []

    assert cluster.run_json("create", "/split/new")["id"] not in {entry["id"] for entry in entries}
    cluster.run("admin", "merge", "/split")


@for_each_release
def test_backup_restores(create_cluster, fixture_directory):
    cluster = create_cluster(node_count=1)
    cluster.run("restore", fixture_directory / BACKUP_NAME)
    restored_entries = sorted(cluster.run_json("find", "/"), key=lambda entry: entry["path"])
    unrestored_fields = {"id": None, "version": None}
    assert [entry | unrestored_fields for entry in restored_entries] == [
        entry | unrestored_fields for entry in read_expected_description(fixture_directory)[1:]]
