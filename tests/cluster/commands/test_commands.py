"""The namespace and administration commands, against one shared cluster."""

import json
import os
import pty
import subprocess

import pytest

from local_cluster import get_program_path, run_program, wait_until


def assert_command_fails(cluster, error_name, *arguments):
    result = cluster.run(*arguments, "--json", expected_status=1)
    assert result.stderr.startswith(f"ridgeway: {error_name}"), result.stderr
    assert result.stdout == ""


def test_file_life_cycle(cluster, directory):
    path = f"{directory}/file"
    created = cluster.run_json("create", "--location", "17:991", "--location", "3:8", path,
                               "--size", 5)
    assert created["locations"] == [{"server": 17, "object": 991}, {"server": 3, "object": 8}]
    assert cluster.run_json("lookup", f"{directory}//./file") == created
    assert "17:991 3:8" in cluster.run("lookup", path).stdout

    updated = cluster.run_json("update", path, "--size", "010", "--if-version", created["version"])
    assert (updated["size"], updated["locations"]) == (10, created["locations"])
    assert_command_fails(cluster, "version_mismatch", "update", path, "--size", 7, "--if-version",
                         created["version"])
    assert cluster.run_json("update", path, "--locations", "")["locations"] == []

    other = cluster.run_json("create", f"{directory}/other")
    assert_command_fails(cluster, "exists", "mv", path, other["path"])
    assert cluster.run_json("mv", "--replace", path, other["path"]) == {"replaced": other}
    assert cluster.run_json("rm", other["path"])["id"] == created["id"]
    assert cluster.run_json("ls", directory) == []


def test_errors_follow_posix(cluster, directory):
    cluster.run("mkdir", "-p", f"{directory}/a/b")
    cluster.run("mkdir", "-p", f"{directory}/a/b")
    cluster.run("create", f"{directory}/file")
    for error_name, *arguments in [
        ("not_found", "lookup", f"{directory}/missing"),
        ("not_found", "create", f"{directory}/missing/file"),
        ("not_found", "export", f"{directory}/missing"),
        ("exists", "mkdir", f"{directory}/a"),
        ("exists", "mkdir", "-p", f"{directory}/file"),
        ("not_directory", "create", f"{directory}/file/child"),
        ("not_directory", "rmdir", f"{directory}/file"),
        ("is_directory", "rm", f"{directory}/a"),
        ("not_empty", "rmdir", f"{directory}/a"),
        ("invalid_argument", "mv", f"{directory}/a", f"{directory}/a/b/c"),
        ("invalid_argument", "lookup", "relative"),
        ("invalid_argument", "lookup", f"{directory}/a/.."),
        ("invalid_argument", "rm", "-r", "/"),
        ("name_too_long", "create", f"{directory}/{'x' * 256}"),
        ("name_too_long", "lookup", "/x" * 2049),
    ]:
        assert_command_fails(cluster, error_name, *arguments)
    cluster.run("rm", "-r", f"{directory}/a")
    assert cluster.run("ls", directory).stdout == "file\n"


def test_scans_cover_every_fragment(cluster, directory):
    cluster.run("admin", "split", directory, "--fragments", 4)
    files = {f"{directory}/d{index % 7}/f{index}": index for index in range(500)}
    rows = [f"{path},{index},{index % 5}:1 9:2\n" for path, index in files.items()]
    cluster.run("import", "-", stdin=("path,size,locations\n" + "".join(rows)).encode())

    assert sorted(cluster.run("ls", directory).stdout.split()) == [f"d{n}" for n in range(7)]
    assert len(cluster.run_json("ls", directory, "--limit", 3)) == 3
    found_paths = cluster.run("find", directory, "--type", "f", "-0").stdout.split("\0")[:-1]
    assert sorted(found_paths) == sorted(files)
    assert sorted(entry["path"] for entry in cluster.run_json("find", directory, "--server", 3)) \
        == sorted(path for path, index in files.items() if index % 5 == 3)
    assert cluster.run_json("du", directory) == {
        "size_bytes": sum(files.values()), "file_count": 500, "directory_count": 7}


def test_names_are_escaped_on_a_terminal_only(cluster, directory):
    name = "a\x1b[2J"
    cluster.run("create", f"{directory}/{name}")
    assert cluster.run("ls", directory).stdout == name + "\n"
    assert "\x1b" not in cluster.run("create", f"{directory}/{name}", expected_status=1).stderr
    primary, secondary = pty.openpty()
    with open(primary, "rb", buffering=0) as terminal, open(secondary, "wb") as output:
        subprocess.run([get_program_path("ridgeway"), "ls", directory, "--config",
                        cluster.config_path], stdout=output, check=True)
        assert terminal.readline() == b'"a\\x1b[2J"\r\n'


def test_global_options_work_before_and_after_the_command(cluster):
    options = ["--config", cluster.config_path, "--json"]
    for arguments in ([*options, "admin", "events"], ["admin", *options, "events"],
                      ["admin", "events", *options]):
        events = json.loads(run_program("ridgeway", *arguments).stdout)
        assert "node_joined" in {event["kind"] for event in events}


@pytest.mark.parametrize("arguments, cause", [
    ([], "subcommand"),
    (["lokup", "/"], "lokup"),
    (["lookup"], "path"),
    (["lookup", "/"], "RIDGEWAY_CONFIG"),
    (["create", "/f", "--size", "-1"], "--size"),
    (["create", "/f", "--location", "17"], "SERVER:OBJECT"),
    (["admin", "migrate", "/d"], "--to"),
    (["admin", "split", "/d", "--fragments", "0"], "--fragments"),
    (["admin", "balancer", "maybe"], "maybe"),
    (["cluster", "start", "--directory", "unused", "--nodes", "0"], "--nodes"),
    (["cluster", "start", "--directory", "unused", "--replicas", "4"], "--replicas"),
    (["cluster", "start", "--directory", "unused", "--memory-limit-mib", "8"], "--memory-limit"),
    (["ls", "--limit", "0"], "--limit"),
    (["status", "--timeout", "nan"], "--timeout"),
    (["status", "--timeout", "100000"], "--timeout"),
])
def test_usage_errors_exit_with_2(arguments, cause):
    result = run_program("ridgeway", *arguments, expected_status=2)
    assert cause in result.stderr
    assert result.stdout == ""


def test_status_describes_the_running_processes(cluster):
    status = cluster.get_status()
    node_ids = {node["id"] for node in status["nodes"]}
    assert {node["pid"] for node in status["nodes"]} == set(
        map(cluster.get_node_pid, cluster.get_node_numbers()))
    for node in status["nodes"]:
        assert node["state"] == "up"
        assert os.listdir(node["data_directory"])
        assert node["metrics_url"].startswith("http://127.0.0.1:")
    assert len(status["shards"]) >= 3
    for group in [status["controller"], *status["shards"]]:
        assert set(group["replicas"]) == node_ids
        assert group["leader"] in node_ids
    assert "serving" in cluster.run("status").stdout


def test_route_follows_migrate_split_and_merge(cluster, directory):
    cluster.run("admin", "balancer", "off")
    cluster.run("create", f"{directory}/file")
    expected_entries = cluster.export_entries(directory)
    counters_before = cluster.get_status()["counters"]
    original = cluster.run_json("route", directory)
    destination = original["shard"] % 3 + 1

    cluster.run("admin", "migrate", directory, "--to", destination)
    moved = cluster.run_json("route", f"{directory}/file")
    assert (moved["prefix"], moved["shard"]) == (directory, destination)

    cluster.run("admin", "split", directory, "--fragments", 6)
    fragment_shards = cluster.run_json("route", directory)["fragment_shards"]
    assert len(fragment_shards) == 6 and len(set(fragment_shards)) >= 3
    assert cluster.export_entries(directory) == expected_entries

    cluster.run("admin", "merge", directory)
    assert cluster.run_json("route", directory)["fragment_shards"] == [original["shard"]]
    assert cluster.export_entries(directory) == expected_entries
    wait_until(lambda: all(cluster.get_status()["counters"][name] > counters_before[name]
                           for name in ("splits", "merges", "migrations")), "counters increase")

    assert_command_fails(cluster, "not_found", "admin", "split", f"{directory}/missing",
                         "--fragments", 2)
    assert_command_fails(cluster, "not_directory", "admin", "migrate", f"{directory}/file",
                         "--to", 1)
    assert "999" in cluster.run("admin", "migrate", directory, "--to", 999,
                                expected_status=1).stderr
    cluster.run("admin", "balancer", "on")


def test_update_of_locations_alone_keeps_mtime(cluster, directory):
    path = f"{directory}/file"
    cluster.run("create", path, "--mtime-ns", 5)
    assert cluster.run_json("update", path, "--location", "1:2")["mtime_ns"] == 5
    assert cluster.run_json("update", path, "--location", "", "--mtime-ns", 6)["mtime_ns"] == 6
    assert cluster.run_json("update", path, "--location", "3:4", "--size", 1)["mtime_ns"] > 6


def test_find_by_name_du_by_depth_and_forced_rm(cluster, directory):
    sizes = {"top.tar": 1, "a/0.tar": 2048, "a/b/1.tar": 1024, "a/b/c/notes": 8, "d/notes": 16}
    lines = [json.dumps({"path": f"{directory}/{name}", "size": size})
             for name, size in sizes.items()]
    cluster.run("import", "-", stdin="\n".join(lines).encode())
    assert sorted(cluster.run("find", directory, "--name", "[0-9].t*").stdout.split()) == [
        f"{directory}/a/0.tar", f"{directory}/a/b/1.tar"]
    for depth, names in ((0, [""]), (1, ["", "/a", "/d"]), (9, ["", "/a", "/a/b", "/a/b/c", "/d"])):
        assert cluster.run_json("du", directory, "--depth", depth) == [
            {"path": directory + name} | cluster.run_json("du", directory + name) for name in names]
    assert "3.0 KiB" in cluster.run("du", "-h", f"{directory}/a").stdout
    assert "--depth" in cluster.run("du", "--help").stdout
    for _ in range(2):
        cluster.run("rm", "-f", f"{directory}/top.tar")
        cluster.run("rm", "-rf", f"{directory}/a")
    cluster.run("rm", "-f", f"{directory}/d", expected_status=1)
    assert cluster.run("ls", directory).stdout == "d\n"
