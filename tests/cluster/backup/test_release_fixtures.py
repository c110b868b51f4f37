"""The data directories and the backup of every release open in this build."""

import errno
import json
import shutil
import time

import pytest
import ridgeway
from ridgeway.fsspec import RidgewayFileSystem
from ridgeway.staging import free_abandoned_objects

from local_cluster import get_clock_environment, get_released_versions
from release_fixture import (BACKUP_NAME, FIXTURES_DIRECTORY, LIFECYCLE_NAME, NODE_COUNT,
                             describe_cluster, describe_lifecycle, read_expected_description,
                             replace_data)
from release_fixture_datasets import (APPENDED_PATH, APPENDED_PIECES, DATASET_SERVERS,
                                      DATASETS_NAME, OBJECTS_NAME, PARTS_NAME, describe_datasets,
                                      get_seals, open_object_store, read_changes)

for_each_release = pytest.mark.parametrize(
    "fixture_directory", sorted(FIXTURES_DIRECTORY.glob("*/")), ids=lambda path: path.name)
for_each_lifecycle = pytest.mark.parametrize(
    "lifecycle_path", sorted(FIXTURES_DIRECTORY.glob(f"*/{LIFECYCLE_NAME}")),
    ids=lambda path: path.parent.name)
for_each_datasets = pytest.mark.parametrize(
    "datasets_path", sorted(FIXTURES_DIRECTORY.glob(f"*/{DATASETS_NAME}")),
    ids=lambda path: path.parent.name)
for_each_backup = pytest.mark.parametrize(
    "backup_path", sorted(path for name in (BACKUP_NAME, PARTS_NAME)
                          for path in FIXTURES_DIRECTORY.glob(f"*/{name}")),
    ids=lambda path: f"{path.parent.name}-{path.name}")


def start_with_data(create_cluster, fixture_directory):
    cluster = create_cluster(NODE_COUNT)
    cluster.stop()
    replace_data(cluster, fixture_directory)
    cluster.start()
    return cluster


def restore_backup(create_cluster, backup_path):
    cluster = create_cluster(node_count=1)
    # A fixture is older than the delay of its garbage queue.
    options = ["--accept-freed-data"] * backup_path.with_name(LIFECYCLE_NAME).exists()
    cluster.run("restore", backup_path, *options)
    return cluster


def omit_fields(items, *names):
    return [{name: value for name, value in item.items() if name not in names} for item in items]


def assert_no_version_matches(cluster, entries):
    with ridgeway.Client(cluster.config_path) as client:
        for entry in entries:
            if "seal_id" in entry:  # It precedes the entries below it.
                client.unseal_tree(entry["path"])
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
    report = cluster.run_json("admin", "check", "--skip-locations")  # The files share some.
    assert report["ok"] and report["unchecked_replicas"] == []

    assert cluster.run_json("create", "/split/new")["id"] not in {entry["id"] for entry in entries}
    cluster.run("quota", "clear", "/split")  # A quota prevents the merge.
    cluster.run("admin", "merge", "/split")


@for_each_backup
def test_backup_restores(create_cluster, backup_path):
    cluster = restore_backup(create_cluster, backup_path)
    restored_entries = sorted(cluster.run_json("find", "/"), key=lambda entry: entry["path"])
    entries = read_expected_description(backup_path.parent)[1:]
    new_fields = ("id", "version", "seal_id")
    assert omit_fields(restored_entries, *new_fields) == omit_fields(entries, *new_fields)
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
    restored = describe_lifecycle(
        restore_backup(create_cluster, lifecycle_path.with_name(BACKUP_NAME)))
    assert restored["quota"] == expected["quota"]
    assert restored["garbage"] == expected["garbage"] | {"location_count": 0}
    assert list_trashed_files(restored) == list_trashed_files(expected)


@for_each_datasets
def test_seals_feed_candidates_and_objects_open(create_cluster, datasets_path, tmp_path):
    expected = json.loads(datasets_path.read_text())
    cluster = start_with_data(create_cluster, datasets_path.parent)
    assert describe_datasets(cluster, expected["cursor"]) == expected
    for name in (BACKUP_NAME, PARTS_NAME):
        cursor = cluster.run("changes", "cursor", "--backup", datasets_path.with_name(name)).stdout
        assert read_changes(cluster, cursor.strip()) == []

    shutil.copytree(datasets_path.with_name(OBJECTS_NAME), tmp_path / OBJECTS_NAME)
    store = open_object_store(tmp_path)
    file_system = RidgewayFileSystem(cluster.config_path, 60, store)
    assert file_system.cat(APPENDED_PATH) == b"".join(APPENDED_PIECES)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for server in DATASET_SERVERS:
            with pytest.raises(OSError) as caught:
                client.create(f"/dataset-{server}/v1/train/new")
            assert caught.value.errno == errno.EROFS
        # The first call finds the abandoned entry, and marks the pending one as abandoned.
        assert [free_abandoned_objects(client, store, 0) for _ in range(3)] == [1, 1, 0]
    # Those two objects, and the one of each dataset that has no owner.
    assert cluster.run_json("garbage", "sweep")["queued_count"] == 2 + len(DATASET_SERVERS)


@for_each_datasets
@pytest.mark.parametrize("backup_name", [BACKUP_NAME, PARTS_NAME])
def test_backup_restores_seals(create_cluster, datasets_path, backup_name):
    def list_sealed_paths(seals):
        return [path for path, seal_id in seals.items() if seal_id is not None]

    cluster = restore_backup(create_cluster, datasets_path.with_name(backup_name))
    expected_paths = list_sealed_paths(json.loads(datasets_path.read_text())["seals"])
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        assert list_sealed_paths(get_seals(client)) == expected_paths != []
