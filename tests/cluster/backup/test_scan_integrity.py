"""`export`, `du` and `find` show the state of one moment or fail, and keep names intact."""

import json
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from local_cluster import get_program_path, run_program, wait_until

DIRECTORY_COUNT = 40
FILE_COUNT = 2000


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path, timeout=60) as open_client:
        yield open_client


@pytest.fixture
def subdirectories(cluster, directory):
    """Their files are many more than a scan prefetches."""
    paths = [f"{directory}/part-{index}" for index in range(DIRECTORY_COUNT)]
    rows = "".join(f"{path}/{number},17:1\n" for path in paths for number in range(FILE_COUNT))
    cluster.run("import", "-", stdin=f"path,locations\n{rows}".encode())
    return paths


def run_during_change(cluster, change, *arguments):
    """Calls change(process) while the command waits for its reader. Returns its three results."""
    with subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                           *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          bufsize=0) as process:
        first_byte = process.stdout.read(1)
        change(process)
        output, errors = process.communicate()
    return process.returncode, first_byte + output, errors.decode()


def get_import_error(cluster, lines):
    return cluster.run("import", "--dry-run", "-", stdin=lines, expected_status=1).stderr


@pytest.mark.parametrize("command", [["export"], ["find", "--json", "--server=17"]])
def test_renames_during_a_scan_change_nothing(cluster, client, directory, subdirectories,
                                              command):
    def rename_directories(_):
        for path in subdirectories[::2]:
            client.rename(path, f"{path}.new")

    status, output, _ = run_during_change(cluster, rename_directories, *command, directory)
    assert status == 0
    assert [output.count(f"{path}/".encode()) for path in subdirectories] == (
        [FILE_COUNT] * DIRECTORY_COUNT)
    assert b".new" not in output
    entries = (json.loads(output) if "--json" in command
               else map(json.loads, output.splitlines()))
    assert sum(entry["type"] == "file" for entry in entries) == DIRECTORY_COUNT * FILE_COUNT


def test_new_directories_and_changed_files_are_no_failure(cluster, client, directory,
                                                          subdirectories):
    def write_entries(_):
        for path in subdirectories:
            client.mkdir(f"{path}/new")
            client.delete(f"{path}/0")

    assert run_during_change(cluster, write_entries, "export", directory)[0] == 0


def test_find_prints_a_tree_that_leaves_the_trash(cluster, client, directory, subdirectories):
    for path in subdirectories:
        client.remove_tree(path)

    def restore_trees(_):
        for tree in client.list_trash():
            client.restore_trash(tree.id)

    status, output, _ = run_during_change(cluster, restore_trees, "find", directory, "--server=17")
    assert (status, output.count(b"\n")) == (0, DIRECTORY_COUNT * FILE_COUNT)


def create_cluster_with_many_pages(create_cluster):
    cluster = create_cluster(node_count=1)
    name = "n" * 200  # The pages are many more than an export prefetches.
    rows = "".join(f"/data/{name}{number}\n" for number in range(100_000))
    cluster.run("import", "-", stdin=f"path\n{rows}".encode())
    return cluster


def test_import_refuses_a_failed_or_killed_export(create_cluster):
    cluster = create_cluster_with_many_pages(create_cluster)
    for change in (lambda process: process.send_signal(signal.SIGKILL),
                   lambda _: cluster.kill_all_nodes()):
        status, output, _ = run_during_change(cluster, change, "export", "/data", "--timeout=3")
        assert status != 0 and get_import_error(cluster, output)


def test_export_prints_a_tree_that_is_removed_permanently(create_cluster):
    def remove_and_erase_tree(_):
        cluster.run("rm", "-r", "--permanent", "/data")
        wait_until(lambda: not cluster.run_json("garbage", "status")["erasing_shards"],
                   "the shard has erased the tree")

    cluster = create_cluster_with_many_pages(create_cluster)
    expected_lines = set(cluster.run("export", "/data").stdout.splitlines())
    status, output, _ = run_during_change(cluster, remove_and_erase_tree, "export", "/data")
    lines = output.decode().splitlines()
    assert status == 0 and len(lines) == len(expected_lines) >= 100_000
    assert not expected_lines - set(lines)


def test_json_of_a_failed_find_has_whole_entries_and_no_closing_bracket(create_cluster):
    cluster = create_cluster_with_many_pages(create_cluster)
    status, output, errors = run_during_change(cluster, lambda _: cluster.kill_all_nodes(),
                                               "find", "--json", "/data", "--timeout=3")
    assert status == 1 and "unavailable" in errors
    with pytest.raises(json.JSONDecodeError):
        json.loads(output)
    assert 0 < len(json.loads(output + b"]")) < 100_000


def test_du_is_exact_or_fails_while_its_root_is_renamed(cluster, client, directory):
    rows = "".join(f"{directory}/{number}/file\n" for number in range(5000))
    cluster.run("import", "-", stdin=f"path\n{rows}".encode())
    is_finished = threading.Event()

    def rename_root():
        while not is_finished.wait(0.02):
            client.rename(directory, f"{directory}.away")
            client.rename(f"{directory}.away", directory)

    with ThreadPoolExecutor() as executor:
        renames = executor.submit(rename_root)
        try:
            results = [cluster.run("du", directory, "--depth", 1, "--json", expected_status=None)
                       for _ in range(10)]
        finally:
            is_finished.set()
        renames.result()
    for result in results:
        assert ("not_found" in result.stderr if result.returncode
                else json.loads(result.stdout)[0]["file_count"] == 5000)


def test_export_has_the_root_of_its_own_files(cluster, client, directory):
    modes = {"a": 0o755, "b": 0o700}
    for name, mode in modes.items():
        client.mkdir(f"{directory}/{name}", mode=mode)
        client.create_many([f"{directory}/{name}/{name}{index}" for index in range(3000)])
    path = f"{directory}/current"
    stop_event = threading.Event()

    def switch_directories():
        while not stop_event.is_set():
            for name in modes:
                client.rename(f"{directory}/{name}", path)
                stop_event.wait(0.005)
                client.rename(path, f"{directory}/{name}")

    exports = []

    def collect_export():
        result = cluster.run("export", path, expected_status=None)
        if result.returncode == 0:
            exports.append([json.loads(line) for line in result.stdout.splitlines()[:2]])
        return len(exports) == 15

    with ThreadPoolExecutor(1) as executor:
        switches = executor.submit(switch_directories)
        try:
            wait_until(collect_export, "15 exports", 120)
        finally:
            stop_event.set()
        switches.result()
    for root, file in exports:
        assert root["mode"] == modes[file["path"].rpartition("/")[2][0]]


def test_find_matches_characters(cluster, client, directory):
    for name in ("café.tar", "猫.tar", "caf\udce9.tar"):
        client.create(f"{directory}/{name}".encode(errors="surrogateescape"))
    for pattern, expected_count in (("caf?.tar", 2), ("caf[eé].tar", 1), ("?.tar", 1),
                                    ("???.tar", 0), ("*", 3)):
        result = run_program("ridgeway", "--config", cluster.config_path, "find", directory,
                             "--name", pattern.encode(), environment={"LC_ALL": "C.UTF-8"})
        assert result.stdout.count("\n") == expected_count, pattern


def test_tables_write_exact_names_into_a_pipe(create_cluster):
    cluster = create_cluster(node_count=1)
    path = '/run-"1"'
    cluster.run("mkdir", path)
    assert cluster.run("quota", "get", path).stdout.startswith(path)
    cluster.run("quota", "set", path, "--entries", 5)
    for command in (["du", "--depth", 1], ["quota", "ls"], ["route", f"{path}/file"]):
        assert path in cluster.run(*command).stdout
    cluster.run("rm", "-r", path)
    assert path in cluster.run("trash", "ls").stdout


def test_find_searches_the_trash_for_a_path_that_has_gone(cluster, client, directory):
    client.create(f"{directory}/file", locations=[(17, 1)])
    client.remove_tree(directory)
    for path in (directory, f"{directory}/file"):
        assert len(cluster.run_json("find", path, "--server", 17)) == 1
    cluster.run("find", f"{directory}/missing", "--server", 17, expected_status=1)
    client.create(directory, locations=[(17, 2)])
    assert len(cluster.run_json("find", directory, "--server", 17)) == 2


def test_du_by_depth_reaches_long_paths(cluster, client, directory):
    chain = ("/" + "c" * 255) * 10
    for name in ("outer", "inner"):
        client.mkdir(f"{directory}/{name}{chain}", parents=True)
    client.rename(f"{directory}/inner", f"{directory}/outer{chain}/inner")
    assert len(cluster.run_json("du", directory, "--depth", 21)) == 22
