"""A backup in parts: written and restored by several processes, and valid only as a whole."""

import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from documentation import Page
from local_cluster import get_program_path, run_program
from test_documentation_examples import run_shell
from test_garbage import create_files

FILE_COUNT = 30_000


def create_source(create_cluster, file_count=FILE_COUNT):
    """Has nested partitions, a split directory, a trash, a quota, a link and a seal."""
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    cluster.run("garbage", "enable", "--delay", 3600)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/team/wide", range(file_count))
    for index, path in enumerate(["/team/a/b/c", "/team/sealed", "/removed/nested"]):
        create_files(client, path, [file_count + index])
    cluster.run("ln", "-s", "wide/0", "/team/link")
    cluster.run("admin", "split", "/team/wide", "--fragments", 3)
    for path, shard in (("/team/a", 2), ("/team/a/b/c", 3), ("/removed/nested", 2)):
        cluster.run("admin", "migrate", path, "--to", shard)
    client.remove_tree("/removed")
    client.seal_tree("/team/sealed")
    client.set_quota("/team", entries=10)
    return cluster


def describe_cluster(cluster):
    entries = cluster.export_entries()
    for entry in entries.values():
        entry["seal_id"] = "seal_id" in entry
    garbage = cluster.run_json("garbage", "status")
    return (entries, len(cluster.run_json("find", "/removed", "--server", 7)),
            cluster.run_json("quota", "get", "/team")["entry_limit"],
            garbage["enabled"], garbage["suspensions"])


def list_part_paths(directory):
    return sorted(directory.glob("part-*"), key=os.path.getsize)


def test_one_host_restores_all_or_one_entry(create_cluster, tmp_path):
    source, backup = create_source(create_cluster), tmp_path / "backup"
    summary = source.run_json("backup", "--parts", backup)
    assert (summary["file_count"], summary["trash_file_count"]) == (FILE_COUNT + 3, 1)
    assert len(list_part_paths(backup)) == 3 and len(list(backup.iterdir())) == 4
    assert "replaces nothing" in source.run("backup", "--parts", backup, expected_status=1).stderr
    target = create_cluster()
    target.run("restore", backup)
    assert describe_cluster(target) == describe_cluster(source)

    target = create_cluster(node_count=1)
    for path, entry_count in (("/team/a/b", 3), ("/team/wide/17", 1), ("/team/wide/29999", 1)):
        assert target.run_json("restore", backup, "--path", path)["entry_count"] == entry_count
    hint = target.run("restore", backup, "--path", "/removed/nested", expected_status=1).stderr
    trash_path = json.loads(hint.split("pass --path ")[1])
    assert target.run_json("restore", backup, "--path", trash_path)["file_count"] == 1


def test_several_hosts_restore_in_steps(create_cluster, tmp_path):
    source, backup = create_source(create_cluster), tmp_path / "backup"
    source.run("backup", "--parts", backup)
    target = create_cluster()
    assert "prepare" in target.run("restore", backup, "--step", "0/3", expected_status=1).stderr
    assert target.run_json("restore", backup, "--step", "prepare")["file_count"] == 0
    with ThreadPoolExecutor() as executor:
        summaries = list(executor.map(
            lambda step: target.run_json("restore", backup, "--step", step), ["0/3", "2/3"]))
    assert "1/3" in target.run("restore", backup, "--step", "finish", expected_status=1).stderr
    summaries.append(target.run_json("restore", backup, "--step", "1/3"))
    assert sum(summary["file_count"] for summary in summaries) == FILE_COUNT + 3
    target.run("restore", backup, "--step", "finish")
    assert describe_cluster(target) == describe_cluster(source)


@pytest.mark.parametrize("kills_helper", [False, True])
def test_second_host_joins_a_backup(create_cluster, tmp_path, kills_helper):
    source, backup = create_source(create_cluster, file_count=200_000), tmp_path / "backup"
    command = [get_program_path("ridgeway"), "--config", source.config_path, "--json",
               "--timeout=60", "backup", backup, "--threads=1"]
    with subprocess.Popen([*command, "--parts"], stdout=subprocess.PIPE) as first_host:
        while not (backup / "plan").exists():
            assert first_host.poll() is None
        first_host.send_signal(signal.SIGSTOP)
        try:
            assert "no manifest" in source.run("restore", backup, "--verify-only",
                                               expected_status=1).stderr
            joined = json.loads(subprocess.check_output([*command, "--join"]))
            if kills_helper:  # As if it had failed after its claims.
                for path in list_part_paths(backup):
                    path.unlink()
        finally:
            first_host.send_signal(signal.SIGCONT)
        summary = json.loads(first_host.communicate()[0])
    assert 0 < joined["file_count"] <= summary["file_count"] == 200_003
    assert source.run_json("restore", backup, "--verify-only")["file_count"] == 200_003


def test_damaged_or_incomplete_backup_restores_nothing(create_cluster, tmp_path):
    source, target = create_source(create_cluster), create_cluster(node_count=1)
    for name in ("backup", "other"):
        source.run("backup", "--parts", tmp_path / name)

    def flip_byte(path):
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)

    damages = [lambda directory: (directory / "manifest").unlink(),
               lambda directory: flip_byte(directory / "manifest"),
               lambda directory: list_part_paths(directory)[0].unlink(),
               lambda directory: flip_byte(list_part_paths(directory)[-1]),
               lambda directory: os.truncate(list_part_paths(directory)[-1], 1000),
               lambda directory: shutil.copy(*list_part_paths(directory)[-2:]),
               lambda directory: shutil.copy(tmp_path / "other" / "manifest", directory)]
    for index, damage in enumerate(damages):
        damaged = shutil.copytree(tmp_path / "backup", tmp_path / f"damaged-{index}")
        damage(damaged)
        run_program("ridgeway", "restore", damaged, "--verify-only", expected_status=1)
        target.run("restore", damaged, expected_status=1)
        assert not target.export_entries()
    assert "pass its directory" in target.run("restore", tmp_path / "backup" / "manifest",
                                              expected_status=1).stderr


def test_commands_of_the_manual(create_cluster):
    source, target = create_source(create_cluster), create_cluster()
    run_shell(Page("docs/backup-parts.md").get_code("sh"), source,
              {"new-cluster.toml": str(target.config_path)})
    assert describe_cluster(target) == describe_cluster(source)


def test_restore_in_steps_finishes_without_skipped_entries(create_cluster, tmp_path):
    source, backup = create_source(create_cluster, file_count=10), tmp_path / "backup"
    source.run("backup", "--parts", backup)
    target = create_cluster(node_count=1)
    target.run("restore", backup, "--step", "prepare")
    target.run("create", "/team/wide/3", "--size", 123)
    target.run("restore", backup, "--step", "0/1", "--keep-going", expected_status=1)
    error = target.run("restore", backup, "--step", "finish", expected_status=1).stderr
    assert "0/1" in error and "--keep-going" in error
    error = target.run("restore", backup, "--step", "finish", "--keep-going",
                       expected_status=1).stderr
    assert "incomplete" in error and "not sealed" in error
    assert target.run_json("quota", "get", "/team")["entry_limit"] == 10
    assert target.run_json("garbage", "status")["enabled"]
    assert target.run_json("lookup", "/team/wide/3")["size"] == 123
