"""The data directories and the backup of every release open in this build."""

import json
import time

import pytest
import ridgeway

from local_cluster import get_clock_environment, get_released_versions
from release_fixture import (BACKUP_NAME, FIXTURES_DIRECTORY, LIFECYCLE_NAME, NODE_COUNT,
                             describe_cluster, describe_lifecycle, read_expected_description,
                             replace_data)

for_each_release = pytest.mark.parametrize(
    "fixture_directory", sorted(FIXTURES_DIRECTORY.glob("*/")), ids=lambda path: path.name)
for_each_lifecycle = pytest.mark.parametrize(
    "lifecycle_path", sorted(FIXTURES_DIRECTORY.glob(f"*/{LIFECYCLE_NAME}")),
    ids=lambda path: path.parent.name)


def start_with_data(create_cluster, fixture_directory):
    cluster = create_cluster(NODE_COUNT)
    cluster.stop()
    replace_data(cluster, fixture_directory)
    cluster.start()
    return cluster


def restore_backup(create_cluster, fixture_directory):
    cluster = create_cluster(node_count=1)
    # A fixture is older than the delay of its garbage queue.
    options = ["--accept-freed-data"] * (fixture_directory / LIFECYCLE_NAME).exists()
    cluster.run("restore", fixture_directory / BACKUP_NAME, *options)
    return cluster


def omit_fields(items, *names):
    return [{name: value for name, value in item.items() if name not in names} for item in items]


def assert_no_version_matches(cluster, entries):
    with ridgeway.Client(cluster.config_path) as client:
        for entry in entries:
            if entry["type"] == "file":
                with pytest.raises(ridgeway.VersionMismatchError):
                    client.update(entry["path"], size=0, if_version=entry["version"])


def test_each_release_has_a_fixture():
    assert "0.1.0" in get_released_versions()
    for version in get_released_versions():
        assert (FIXTURES_DIRECTORY / version).is_dir(), "run scripts/make-release-fixture"


@for_each_release
def test_data_directories_open(create_cluster, fixture_directory):
    cluster = start_with_data(create_cluster, fixture_directory)
    summary, *entries = read_expected_description(fixture_directory)
    changed_fields = []
    if fixture_directory.name == "0.1.0":  # Its versions are counters, which many files share.
        assert_no_version_matches(cluster, entries)
        changed_fields = ["version"]
    assert (omit_fields(describe_cluster(cluster), *changed_fields)
            == omit_fields([summary, *entries], *changed_fields))

    # No replica may have been rebuilt from the others.
    assert list(cluster.directory.glob("node-*/data/discarded-*")) == []
    assert "level=error" not in cluster.get_log_tails(line_count=10_000)
    report = cluster.run_json("admin", "check")
    # The fixtures' files share locations, so "ok" is false for those with a garbage queue.
    assert report["problems"] == [] and report["unchecked_replicas"] == []

    assert cluster.run_json("create", "/split/new")["id"] not in {entry["id"] for entry in entries}
    cluster.run("quota", "clear", "/split")  # A quota prevents the merge.
    cluster.run("admin", "merge", "/split")


@for_each_release
def test_backup_restores(create_cluster, fixture_directory):
    cluster = restore_backup(create_cluster, fixture_directory)
    restored_entries = sorted(cluster.run_json("find", "/"), key=lambda entry: entry["path"])
    entries = read_expected_description(fixture_directory)[1:]
    assert omit_fields(restored_entries, "id", "version") == omit_fields(entries, "id", "version")
    assert {entry["id"] for entry in entries}.isdisjoint(entry["id"] for entry in restored_entries)
    assert_no_version_matches(cluster, entries)


@for_each_lifecycle
def test_trash_quota_and_garbage_open(create_cluster, lifecycle_path, monkeypatch):
    expected = json.loads(lifecycle_path.read_text())
    # The programs run an hour after the fixture was written, before its trash expires.
    offset_s = (expected["trash"][-1]["removed_at_ns"] - time.time_ns()) // 10**9 + 3600
    for name, value in get_clock_environment(offset_s).items():
        monkeypatch.setenv(name, value)
    assert describe_lifecycle(start_with_data(create_cluster, lifecycle_path.parent)) == expected


@for_each_lifecycle
def test_backup_restores_trash_quota_and_garbage_settings(create_cluster, lifecycle_path):
    def list_trashed_files(lifecycle):
        return [(tree["path"], entry["name"], entry["locations"])
                for tree in lifecycle["trash"] for entry in tree["entries"]]

    expected = json.loads(lifecycle_path.read_text())
    restored = describe_lifecycle(restore_backup(create_cluster, lifecycle_path.parent))
    assert restored["quota"] == expected["quota"]
    assert restored["garbage"] == expected["garbage"] | {"location_count": 0}
    assert list_trashed_files(restored) == list_trashed_files(expected)
