"""An import gives no file a location whose delivery the shards may have forgotten."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import get_clock_environment, get_program_path, run_program
from test_export_to_file import start_export
from test_garbage import create_files, drain_garbage

REMEMBERED_DELIVERY_COUNT = 32_768


def format_line(path, object_id, **fields):
    return json.dumps({"path": path, "locations": [[7, object_id]], **fields}) + "\n"


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """Has exported /freed, /future and /kept, freed the first two, and forgotten that."""
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for name, object_id in [("freed", 1), ("kept", 2)]:
            create_files(client, f"/{name}", [object_id])
            (tmp_path / f"{name}.jsonl").write_text(cluster.run("export", f"/{name}").stdout)
        client.mkdir("/future")
        client.create("/future/file", locations=[(7, 99)], mtime_ns=time.time_ns() + 86400 * 10**9)
        (tmp_path / "future.jsonl").write_text(cluster.run("export", "/future").stdout)
        client.delete_many(["/freed/1", "/future/file"])
        create_files(client, "/later", range(100, 100 + REMEMBERED_DELIVERY_COUNT))
        client.remove_tree("/later", permanent=True)
        assert len(drain_garbage(cluster, client)) == REMEMBERED_DELIVERY_COUNT + 2
    return cluster


def test_import_refuses_a_location_that_was_delivered_long_ago(cluster, tmp_path):
    writer_config = cluster.issue_config(tmp_path, "writer", "--write", "/")
    export_path = tmp_path / "freed.jsonl"
    listing_path, update_path = tmp_path / "listing.jsonl", tmp_path / "update.jsonl"
    for path, file_path in [(listing_path, "/freed/1"), (update_path, "/kept/2")]:
        path.write_text(format_line(file_path, 1))
        os.utime(path, (time.time() - 3700,) * 2)
    for result in [
            cluster.run("import", export_path, expected_status=1),
            run_program("ridgeway", "import", export_path, "--config", writer_config,
                        expected_status=1),
            cluster.run("import", "-", stdin=export_path.read_bytes(), expected_status=1),
            cluster.run("import", "-", "--mirror", "/freed", stdin=export_path.read_bytes(),
                        expected_status=1),
            cluster.run("import", listing_path, expected_status=1),
            cluster.run("import", listing_path, "--mirror", "/freed", expected_status=1),
            cluster.run("import", update_path, "--update", expected_status=1)]:
        assert "may have been freed" in result.stderr
    assert {path: entry["locations"] for path, entry in cluster.export_entries().items()
            if entry["type"] == "file"} == {"/kept/2": [{"server": 7, "object": 2}]}


def test_import_accepts_existing_files_and_current_lines(cluster, tmp_path):
    assert cluster.run_json("import", tmp_path / "kept.jsonl")["existing_file_count"] == 1
    future_ns = time.time_ns() + 60 * 10**9
    input_path = tmp_path / "current.jsonl"
    input_path.write_text(format_line("/from-file", 3, mtime_ns=1))
    os.utime(input_path, ns=(future_ns, future_ns))
    cluster.run("import", input_path)
    input_path.write_text(format_line("/dated", 4, mtime_ns=future_ns))
    os.utime(input_path, (1000, 1000))
    cluster.run("import", input_path)
    input_path.write_text(format_line("/accepted", 5))
    os.utime(input_path, (1000, 1000))
    cluster.run("import", input_path, "--accept-freed-data")
    cluster.run("import", "-", stdin=b'{"path": "/empty"}\n')
    assert {"/from-file", "/dated", "/accepted", "/empty"} <= cluster.export_entries().keys()


def test_import_accepts_a_listing_from_a_pipe_or_a_recent_file(cluster, tmp_path):
    cluster.run("import", "-", stdin=b"path,locations\n/new/csv,7:3\n")
    cluster.run("import", "-", stdin=format_line("/new/old-time", 4, mtime_ns=1).encode())
    cluster.run("import", "-", "--update", stdin=format_line("/kept/2", 5).encode())
    cluster.run("import", "-", "--mirror", "/mirror", stdin=format_line("/mirror/a", 6).encode())
    listing_path = tmp_path / "listing.jsonl"
    listing_path.write_text(format_line("/new/listed", 7, mtime_ns=1))
    os.utime(listing_path, (time.time() - 600,) * 2)  # Before the forgotten release.
    cluster.run("import", listing_path)
    assert {path: entry["locations"][0]["object"]
            for path, entry in cluster.export_entries().items() if entry["type"] == "file"} == {
        "/new/csv": 3, "/new/old-time": 4, "/kept/2": 5, "/mirror/a": 6, "/new/listed": 7}


def test_import_refuses_an_export_that_was_writing_during_the_release(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    export_path = tmp_path / "export.jsonl"
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        create_files(client, "/data", range(200_000))
        with start_export(cluster, "/data", export_path) as process:
            while process.poll() is None and b"\n" not in export_path.read_bytes():
                pass
            process.send_signal(signal.SIGSTOP)
            try:
                client.remove_tree("/data", permanent=True)
                create_files(client, "/later", range(10**6, 10**6 + 2 * REMEMBERED_DELIVERY_COUNT))
                client.remove_tree("/later", permanent=True)
                drain_garbage(cluster, client)
            finally:
                process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert "may have been freed" in cluster.run("import", export_path, expected_status=1).stderr
    assert all(entry["type"] != "file" for entry in cluster.export_entries().values())


@pytest.mark.parametrize("export_offset_s, import_offset_s", [(600, 0), (0, -600)])
def test_wrong_client_clock_makes_no_export_current(create_cluster, tmp_path, export_offset_s,
                                                    import_offset_s):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    export_path = tmp_path / "export.jsonl"
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        create_files(client, "/data", [1])
        with open(export_path, "wb") as output:
            subprocess.run([get_program_path("ridgeway"), "--config", cluster.config_path,
                            "export", "/data"], stdout=output, check=True,
                           env=os.environ | get_clock_environment(export_offset_s))
        client.delete("/data/1")
        create_files(client, "/later", range(100, 100 + REMEMBERED_DELIVERY_COUNT))
        client.remove_tree("/later", permanent=True)
        drain_garbage(cluster, client)
    result = run_program("ridgeway", "--config", cluster.config_path, "import", export_path,
                         environment=get_clock_environment(import_offset_s), expected_status=1)
    assert "may have been freed" in result.stderr


@pytest.mark.parametrize("is_administrator", [True, False])
def test_import_fails_if_a_delivery_is_forgotten_while_it_runs(create_cluster, tmp_path,
                                                               is_administrator):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    config_path = (cluster.config_path if is_administrator
                   else cluster.issue_config(tmp_path, "writer", "--write", "/"))
    input_path = tmp_path / "input.csv"
    # The import blocks when the errors of the bad lines have filled a pipe.
    input_path.write_text("path,locations\n" + "relative,\n" * 20_000 + "/data/1,7:1\n")
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        create_files(client, "/data", [1])
        with subprocess.Popen([get_program_path("ridgeway"), "--config", config_path, "import",
                               input_path, "--keep-going"], stderr=subprocess.PIPE) as process:
            assert os.read(process.stderr.fileno(), 1)
            for reason in cluster.run_json("garbage", "status")["suspensions"]:
                cluster.run("garbage", "resume", reason)
            client.delete("/data/1")
            create_files(client, "/later", range(100, 100 + REMEMBERED_DELIVERY_COUNT))
            client.remove_tree("/later", permanent=True)
            assert 1 in drain_garbage(cluster, client)
            assert b"may have been freed" in process.communicate()[1]
    if is_administrator:
        assert "/data/1" not in cluster.export_entries()


def test_import_refuses_an_export_line_with_a_future_mtime(cluster, tmp_path):
    export_path = tmp_path / "future.jsonl"
    for result in [cluster.run("import", export_path, expected_status=1),
                   cluster.run("import", "-", stdin=export_path.read_bytes(), expected_status=1)]:
        assert "may have been freed" in result.stderr


def test_import_accepts_a_piped_export_of_a_file_written_after_the_release(cluster):
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/new")
        client.create("/new/file", locations=[(7, 9)], mtime_ns=time.time_ns())
    lines = cluster.run("export", "/new").stdout.replace('"object": 9', '"object": 10')
    cluster.run("import", "-", stdin=lines.replace("/new/file", "/new/other").encode())
    assert cluster.export_entries()["/new/other"]["locations"] == [{"server": 7, "object": 10}]


def test_import_refuses_a_recent_copy_of_an_outdated_export(cluster, tmp_path):
    copy_path = tmp_path / "copy.jsonl"
    copy_path.write_text((tmp_path / "freed.jsonl").read_text())
    assert "may have been freed" in cluster.run("import", copy_path, expected_status=1).stderr
    future_ns = (int(time.time()) + 60) * 10**9
    os.utime(copy_path, ns=(future_ns, future_ns))
    assert "may have been freed" in cluster.run("import", copy_path, expected_status=1).stderr


def append_export(cluster, path, output_path):
    with open(output_path, "ab") as output:
        subprocess.run([get_program_path("ridgeway"), "--config", cluster.config_path, "export",
                        path], stdout=output, check=True)


def test_import_accepts_a_current_export_with_its_own_mtime(cluster, tmp_path):
    export_path, copy_path = tmp_path / "export.jsonl", tmp_path / "copy.jsonl"
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/old")
        client.create("/old/file", locations=[(7, 9)], mtime_ns=1)
        for path in ["/old", "/kept"]:
            append_export(cluster, path, export_path)
        client.delete("/old/file")
    shutil.copy2(export_path, copy_path)
    cluster.run("import", copy_path)
    assert cluster.export_entries()["/old/file"]["locations"] == [{"server": 7, "object": 9}]


def test_import_refuses_a_new_export_of_another_cluster(cluster, create_cluster, tmp_path):
    standby = create_cluster(node_count=1)
    standby.run("import", tmp_path / "freed.jsonl")
    append_export(standby, "/freed", tmp_path / "standby.jsonl")
    result = cluster.run("import", tmp_path / "standby.jsonl", expected_status=1)
    assert "may have been freed" in result.stderr


@pytest.mark.parametrize("has_export_mtime", [False, True])
def test_appended_export_makes_no_earlier_line_current(cluster, tmp_path, has_export_mtime):
    export_path = tmp_path / "freed.jsonl"
    if has_export_mtime:
        append_export(cluster, "/kept", tmp_path / "current.jsonl")
        mtime_ns = (tmp_path / "current.jsonl").stat().st_mtime_ns - 600 * 10**9
        os.utime(export_path, ns=(mtime_ns, mtime_ns))
    append_export(cluster, "/kept", export_path)
    assert "may have been freed" in cluster.run("import", export_path, expected_status=1).stderr


def test_import_refuses_a_copied_line_whose_mtime_was_in_the_future(cluster, tmp_path):
    copy_path = shutil.copyfile(tmp_path / "future.jsonl", tmp_path / "copy.jsonl")
    os.utime(copy_path, (time.time() + 2 * 86400,) * 2)  # As for a copy two days later.
    assert "may have been freed" in cluster.run("import", copy_path, expected_status=1).stderr


def test_export_marks_a_future_mtime_although_its_clock_is_ahead(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    copy_path = tmp_path / "copy.jsonl"
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.create("/file", locations=[(7, 1)], mtime_ns=time.time_ns() + 600 * 10**9)
        copy_path.write_text(run_program("ridgeway", "--config", cluster.config_path, "export", "/",
                                         environment=get_clock_environment(600)).stdout)
        client.delete("/file")
        create_files(client, "/later", range(100, 100 + REMEMBERED_DELIVERY_COUNT))
        client.remove_tree("/later", permanent=True)
        assert 1 in drain_garbage(cluster, client)
    os.utime(copy_path, (time.time() + 1200,) * 2)  # As for a copy after the file's mtime.
    assert "may have been freed" in cluster.run("import", copy_path, expected_status=1).stderr


def test_import_reads_the_queue_while_its_lines_are_unchanged(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    config_path = cluster.issue_config(tmp_path, "writer", "--write", "/data")
    input_path = tmp_path / "input.csv"
    # No line needs a write. Their errors fill a pipe, whose reader thus paces the import.
    input_path.write_text("path,version,locations\n" + "".join(
        f"/data/missing{index},1,7:{index}\n" for index in range(60_000)))
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/data")
        with subprocess.Popen([get_program_path("ridgeway"), "--config", config_path, "import",
                               input_path, "--update", "--keep-going", "--threads", "1"],
                              stderr=subprocess.PIPE) as process:
            for round_index in range(3):
                for _ in range(15_000):
                    assert process.stderr.readline()
                for index in range(20 * round_index, 20 * round_index + 20):
                    client.create("/other", locations=[(8, 1000 * index + offset)
                                                       for offset in range(1000)])
                    client.delete("/other")
                assert len(drain_garbage(cluster, client)) == 20_000
                time.sleep(0.5)  # The next read of the queue is then due.
            assert b"may have been freed" not in process.stderr.read()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a listing has no date")
def test_import_refuses_a_recent_copy_of_an_outdated_listing(cluster, tmp_path):
    copy_path = tmp_path / "copy.jsonl"
    copy_path.write_text(format_line("/freed/1", 1))
    cluster.run("import", copy_path, expected_status=1)


def test_import_refuses_a_copied_line_whose_mtime_was_in_the_near_future(create_cluster, tmp_path):
    """The refusal is also expected if the export or the release comes after the `mtime_ns`."""
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    copy_path = tmp_path / "copy.jsonl"
    later_paths = [f"/later{index}" for index in range(40)]
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for index, path in enumerate(later_paths):
            client.create(path, locations=[(8, 1000 * index + offset) for offset in range(1000)])
        client.mkdir("/data")
        client.create("/data/file", locations=[(7, 99_999)],
                      mtime_ns=time.time_ns() + 1_990_000_000)  # Within kMaxClockSkew.
        copy_path.write_text(cluster.run("export", "/data").stdout)
        client.delete("/data/file")
        client.delete_many(later_paths)
        assert 99_999 in drain_garbage(cluster, client)
    os.utime(copy_path, (time.time() + 60,) * 2)  # As for a copy after the file's mtime.
    assert "may have been freed" in cluster.run("import", copy_path, expected_status=1).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a temporary owner has no version")
def test_old_input_with_versions_exchanges_locations(cluster, tmp_path):
    input_path = tmp_path / "exchange.jsonl"
    with convert_setup_assertions(), ridgeway.Client(cluster.config_path, timeout=60) as client:
        create_files(client, "/data", [3, 4])
        input_path.write_text("".join(
            format_line(path, object_id, version=client.lookup(path).version)
            for path, object_id in [("/data/3", 4), ("/data/4", 3)]))
    os.utime(input_path, (1000, 1000))
    cluster.run("import", input_path, "--update")
    assert cluster.export_entries()["/data/3"]["locations"] == [{"server": 7, "object": 4}]
