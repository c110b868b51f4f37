"""An import damages no location, and reports each line that it omits."""

import json
import os
import re

import pytest
import ridgeway

from documentation import Page
from test_documentation_examples import run_operation, run_shell

EXACT_ID = 7399589116837456607
ROUNDED_ID = 7399589116837457000


def get_locations(client, path):
    return [tuple(location) for location in client.lookup(path).locations]


def test_storage_repair_keeps_ids_and_names(create_cluster):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path)
    chain = ("/" + "c" * 255) * 15
    for name in ("/trashed", "/outer", "/inner"):
        client.mkdir(name + chain, parents=True)
    for path in (b"/caf\xe9", "/\U0001f600\n", f"/trashed{chain}/{'f' * 240}", f"/inner{chain}/f"):
        client.create(path, locations=[(17, 2**64 - 3), (18, EXACT_ID)])
    client.remove_tree("/trashed")
    client.rename("/inner", f"/outer{chain}/inner")
    expected = {entry["path"]: [{"server": 901, "object": 2**64 - 3}, entry["locations"][1]]
                for entry in cluster.run_json("find", "/", "--server", 18)}
    assert len(expected) == 4

    run_operation("Replace a storage server's locations", cluster)
    assert {entry["path"]: entry["locations"]
            for entry in cluster.run_json("find", "/", "--server", 18)} == expected


@pytest.mark.parametrize("has_version", [False, True])
def test_update_refuses_a_rounded_id(cluster, directory, has_version):
    client = ridgeway.Client(cluster.config_path)
    lines = ""
    for name, object_id in (("rounded", ROUNDED_ID), ("exact", EXACT_ID)):
        entry = client.create(f"{directory}/{name}", locations=[(17, EXACT_ID)])
        lines += json.dumps({"path": f"{directory}/{name}", "locations": [[901, object_id]]}
                            | ({"version": entry.version} if has_version else {})) + "\n"
    lines += json.dumps({"path": f"{directory}/new", "locations": [[1, ROUNDED_ID]]})
    result = cluster.run("import", "--update", "--keep-going", "-", stdin=lines.encode(),
                         expected_status=1)
    assert f"line 1: object {ROUNDED_ID} is the rounded form" in result.stderr
    assert [get_locations(client, f"{directory}/{name}") for name in ("rounded", "exact", "new")
            ] == [[(17, EXACT_ID)], [(901, EXACT_ID)], [(1, ROUNDED_ID)]]


def test_advice_for_a_json_array_keeps_all_values(cluster, directory):
    ridgeway.Client(cluster.config_path).create(
        directory.encode() + b"/caf\xe9", locations=[(18, EXACT_ID)], mtime_ns=1700000000123456789)
    expected_entries = cluster.export_entries(directory)
    listing = cluster.run("find", directory, "--json").stdout
    (cluster.directory.parent / "array.json").write_text(listing)
    cluster.run("rm", "-r", "--permanent", directory)
    error = cluster.run("import", "-", stdin=listing.encode(), expected_status=1).stderr
    command = re.search("convert it with: (.*)", error)[1]
    run_shell([f"{command} < array.json | ridgeway import -"], cluster)
    assert cluster.export_entries(directory) == expected_entries


def test_text_without_a_location_removes_none(cluster, directory):
    client = ridgeway.Client(cluster.config_path)
    path = f"{directory}/file"
    client.create(path, locations=[(17, 991)])
    for text, expected_status in ((" ", 0), ("\t", 0), (";", 1), (" , ", 1)):
        for lines in (f'path,locations\n{path},"{text}"\n',
                      json.dumps({"path": path, "locations": text})):
            cluster.run("import", "--update", "-", stdin=lines.encode(),
                        expected_status=expected_status)
        cluster.run("update", path, "--location", text, expected_status=2)
        assert get_locations(client, path) == [(17, 991)]


@pytest.mark.parametrize("name", ["verison", "versio", "if_verson", "expected_version"])
def test_update_refuses_a_misspelled_version(cluster, directory, name):
    path = f"{directory}/file"
    cluster.run("create", path, "--size", 1)
    for lines in (f"path,size,{name}\n{path},2,7\n", json.dumps({"path": path, "size": 2, name: 7}),
                  json.dumps({"path": path, "size": 2, name: None})):
        result = cluster.run("import", "--update", "-", stdin=lines.encode(), expected_status=1)
        assert f'"{name}" may mean' in result.stderr
    assert cluster.run_json("lookup", path)["size"] == 1


def test_catch_up_gives_each_location_one_owner(cluster, tmp_path):
    first_import, = Page("docs/command-line.md").get_code("bash")
    catch_up = first_import.replace(
        "ridgeway import", 'ridgeway import --mirror /imported --expected-count "$record_count"')
    for name in ("old", "kept"):
        (tmp_path / name).write_text("data")
    os.utime(tmp_path / "kept", ns=(0, -1_500_000_000))
    run_shell([f"SOURCE={tmp_path}\n", first_import], cluster)
    (tmp_path / "old").rename(tmp_path / "new")
    run_shell([f"SOURCE={tmp_path}\n", catch_up], cluster)
    entries = cluster.export_entries("/imported")
    assert sorted(entries) == ["/imported/kept", "/imported/new"]
    assert entries["/imported/kept"]["mtime_ns"] == -1_500_000_000


def run_dry_import(cluster, bad_row, terminator="\n"):
    """Parses ten rows, `bad_row` as line 12, and 90 more rows. Returns the count and the errors."""
    rows = ["path,size"] + [f"/file-{index},1" for index in range(100)]
    rows.insert(11, bad_row)
    result = cluster.run("import", "--keep-going", "--dry-run", "-", expected_status=1,
                         stdin=(terminator.join(rows) + terminator).encode())
    return result.stdout.count("\n"), result.stderr


@pytest.mark.parametrize("terminator", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("bad_row", ["/a\0b\0,1", "/a," + "1" * (5 << 20)], ids=["nul", "long"])
def test_keep_going_continues_after_an_unreadable_line(cluster, bad_row, terminator):
    record_count, errors = run_dry_import(cluster, f"{bad_row}{terminator}/b,many", terminator)
    assert record_count == 100
    assert re.findall(r"line (\d+):", errors) == ["12", "13"]
    assert "2 lines were not imported" in errors


def test_keep_going_reports_all_lines_that_it_omits(cluster):
    record_count, errors = run_dry_import(cluster, '/a,"1')
    assert record_count == 10
    assert "to line 102" in errors and "91 lines were not imported" in errors

    record_count, errors = run_dry_import(cluster, "size,path")
    assert record_count == 10
    assert "any later line may be missing" in errors and "lines were not imported" not in errors


def test_empty_version_only_creates(cluster, directory):
    for size, expected_status in ((1, 0), (2, 1)):
        for lines in (f"path,size,version\n{directory}/file,{size},\n",
                      json.dumps({"path": f"{directory}/file", "size": size, "version": None})):
            cluster.run("import", "--update", "-", stdin=lines.encode(),
                        expected_status=expected_status)
    assert cluster.run_json("lookup", f"{directory}/file")["size"] == 1
