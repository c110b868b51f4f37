"""`ridgeway import` and `ridgeway export`. The unit tests cover the input formats."""

import itertools
import json
import os
import random
import shutil
import stat

import pytest

# RIDGEWAY_USR_ENTRY_LIMIT=0 imports all of /usr.
USR_ENTRY_LIMIT = int(os.environ.get("RIDGEWAY_USR_ENTRY_LIMIT", 30_000)) or None


def encode_lines(entries):
    return "".join(json.dumps(entry) + "\n" for entry in entries).encode()


def walk_local_tree(directory_path):
    """Yields export lines, parents first. Everything but a directory counts as a file."""
    try:
        children = list(os.scandir(directory_path))
    except PermissionError:
        return
    for child in children:
        attributes = child.stat(follow_symlinks=False)
        entry = {"path": child.path, "mtime_ns": attributes.st_mtime_ns}
        if stat.S_ISDIR(attributes.st_mode):
            yield entry | {"type": "directory"}
            yield from walk_local_tree(child.path)
        else:
            location = {"server": attributes.st_ino % 900, "object": attributes.st_ino}
            yield entry | {"type": "file", "size": attributes.st_size, "locations": [location]}


def test_usr_tree_survives_sigkill_and_emptied_disks(create_cluster):
    cluster = create_cluster()
    entries = list(itertools.islice(walk_local_tree("/usr"), USR_ENTRY_LIMIT))
    expected = {entry["path"]: entry for entry in entries}
    cluster.run("import", "-", stdin=encode_lines(entries))
    assert cluster.export_entries("/usr") == expected

    cluster.kill_all_nodes()
    cluster.start()
    assert cluster.export_entries("/usr") == expected

    # After the last iteration, no byte of the original disks is left.
    for number in cluster.get_node_numbers():
        cluster.stop_nodes(number)
        data_directory = cluster.get_node_directory(number) / "data"
        shutil.rmtree(data_directory)
        if number % 2 == 1:
            data_directory.mkdir()
        cluster.start()
    assert cluster.export_entries("/usr") == expected


def test_export_round_trips_every_byte_in_a_name(cluster, directory):
    names = [b"x%cy" % byte for byte in range(1, 256) if byte != ord("/")]
    names += [b"\xff" * 255, b" ", b"...", "é\u2028\U0001f480".encode(), b"\xed\xb2\x80"]
    locations = [{"server": 2**32 - 1, "object": 2**64 - 1 - index} for index in range(1024)]
    entries = [{"path": f"{directory}/{os.fsdecode(name)}", "type": "file", "size": 2**64 - 1,
                "locations": locations[:1024 if index == 0 else 1], "mtime_ns": index - 100}
               for index, name in enumerate(names)]
    cluster.run("import", "-", stdin=encode_lines(entries))
    assert cluster.run_json("lookup", directory.encode() + b"/x\xe9y")["size"] == 2**64 - 1

    exported = os.fsencode(cluster.run("export", directory).stdout)
    cluster.run("rm", "-r", directory)
    cluster.run("import", "-", stdin=exported)
    assert cluster.export_entries(directory) == {entry["path"]: entry for entry in entries}


def test_shuffled_file_keeps_directory_times_and_resumes(cluster, directory, tmp_path):
    entries = [{"path": f"{directory}/d{index}", "type": "directory", "mtime_ns": index}
               for index in range(100)]
    entries += [{"path": f"{directory}/d{index % 100}/f{index}", "type": "file", "size": index,
                 "locations": [], "mtime_ns": index} for index in range(100_000)]
    random.Random(1).shuffle(entries)
    input_path = tmp_path / "entries.jsonl"
    input_path.write_bytes(encode_lines(entries[:90_000]) + b"{broken\n"
                           + encode_lines(entries[90_000:]))
    failure = cluster.run("import", input_path, "--json", expected_status=1)
    assert "line 90001: " in failure.stderr
    assert json.loads(failure.stdout)["entry_count"] == 90_000

    input_path.write_bytes(encode_lines(entries))
    summary = cluster.run_json("import", input_path)
    assert summary["existing_file_count"] == json.loads(failure.stdout)["created_file_count"]
    assert summary["entry_count"] == len(entries)
    assert cluster.export_entries(directory) == {entry["path"]: entry for entry in entries}


def test_conflicts_are_reported_by_line(cluster, directory):
    cluster.run("create", f"{directory}/file", "--size", 1)
    cluster.run("mkdir", f"{directory}/directory")
    lines = encode_lines([{"path": f"{directory}/file", "size": 1},
                          {"path": f"{directory}/file", "size": 2},
                          {"path": f"{directory}/file", "type": "directory"},
                          {"path": f"{directory}/file/a/b"},
                          {"path": f"{directory}/directory"},
                          {"path": "relative"},
                          {"path": f"{directory}/new/parents/file"}])
    errors = cluster.run("import", "-", stdin=lines, expected_status=1).stderr
    assert "line 2: " in errors and "with size 1 instead of 2" in errors

    errors = cluster.run("import", "-", "--keep-going", stdin=lines, expected_status=1).stderr
    assert [number for number in range(1, 8) if f"line {number}:" in errors] == [2, 3, 4, 5, 6]
    assert cluster.run_json("lookup", f"{directory}/file")["size"] == 1
    cluster.run("lookup", f"{directory}/new/parents/file")


def test_spreadsheet_csv(cluster, directory, tmp_path):
    input_path = tmp_path / "files.csv"
    input_path.write_text(f'Inventory;;\r\nPath;Size;Owner\r\n;;\r\n"{directory}/a;b";5;x\r\n',
                          encoding="utf-8-sig")
    assert "Owner" in cluster.run("import", input_path, "--dry-run").stderr
    assert cluster.export_entries(directory) == {}
    cluster.run("import", input_path)
    assert cluster.run_json("lookup", f"{directory}/a;b")["size"] == 5
    assert "No such file" in cluster.run("import", tmp_path / "missing", expected_status=1).stderr


def test_ambiguous_rows_are_imported_only_with_an_option(cluster, directory):
    rows = [f"{directory}/{index},Oslo,{index}" for index in range(500)]
    text = "\n".join(["path,location,size", *rows]).encode()
    options = []
    for expected_count, option in ((0, ["--ignore-field", "location"]),
                                   (499, ["--allow-unterminated-row"])):
        failure = cluster.run("import", *options, "-", stdin=text, expected_status=1)
        assert option[0] in failure.stderr
        assert len(cluster.export_entries(directory)) == expected_count
        options += option
    assert cluster.run_json("import", *options, "-", stdin=text)["entry_count"] == 500


def test_dry_run_continues_only_with_keep_going(cluster):
    text = b"path,size\n/a,1\n/b,x\n/c,3\n/d\n"
    for options, paths, line_numbers in (([], ["/a"], [3]),
                                         (["--keep-going"], ["/a", "/c"], [3, 5])):
        result = cluster.run("import", "-", "--dry-run", *options, stdin=text, expected_status=1)
        assert [json.loads(line)["path"] for line in result.stdout.splitlines()] == paths
        assert [number for number in range(6) if f"line {number}:" in result.stderr] == line_numbers


def test_unapplied_directory_time_is_reported(cluster, directory):
    for mtime_ns, is_reported in ((1, False), (1, False), (2, True)):
        lines = encode_lines([{"path": f"{directory}/child/", "mtime_ns": mtime_ns}])
        assert ("not applied" in cluster.run("import", "-", stdin=lines).stderr) == is_reported


@pytest.mark.parametrize("file_count", [1, 5000])  # One read, or a cut.
def test_export_has_the_attributes_of_its_root(cluster, directory, file_count):
    root = {"path": f"{directory}/root", "type": "directory", "mtime_ns": 1, "mode": 0o700,
            "uid": 5, "user_attributes": {"license": "internal"}}
    files = [{"path": f"{directory}/root/{index}"} for index in range(file_count)]
    cluster.run("import", "-", stdin=encode_lines([root, *files]))
    exported = cluster.run("export", root["path"]).stdout
    assert json.loads(exported.splitlines()[0]) == root
    cluster.run("rm", "-r", "--permanent", root["path"])
    cluster.run("import", "-", stdin=exported.encode())
    assert cluster.export_entries(directory)[root["path"]] == root


def test_export_omits_a_root_without_attributes(cluster, directory):
    cluster.run("mkdir", f"{directory}/child")
    lines = cluster.run("export", f"{directory}/.").stdout.splitlines()
    assert [json.loads(line)["path"] for line in lines] == [f"{directory}/child"]


def test_directory_with_other_attributes_is_an_error(cluster, directory):
    cluster.run("mkdir", f"{directory}/child", "--mode", "0777")
    line = encode_lines([{"path": f"{directory}/child/", "mode": 0o700}])
    assert "other attributes" in cluster.run("import", "-", stdin=line, expected_status=1).stderr
    cluster.run("import", "-", "--update", stdin=line)
    assert cluster.run_json("lookup", f"{directory}/child")["mode"] == 0o700


@pytest.mark.parametrize("fields", [{"type": "file"}, {"size": 0, "locations": [], "mtime_ns": 1}])
def test_update_reports_a_link_at_the_path_of_a_file(cluster, directory, fields):
    path = f"{directory}/link"
    cluster.run("ln", "-s", "target", path)
    result = cluster.run("import", "-", "--update", stdin=encode_lines([{"path": path, **fields}]),
                         expected_status=1)
    assert "as a symbolic link" in result.stderr
    cluster.run("import", "-", "--update", stdin=encode_lines([{"path": path, "uid": 5}]))
    assert cluster.run_json("lookup", path)["uid"] == 5
