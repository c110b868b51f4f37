"""An import of a truncated or outdated input loses neither entries nor their data."""

import json
import signal

import pytest
import ridgeway

from local_cluster import run_program
from stepped_command import SteppedCommand
from test_garbage import create_files, drain_garbage

FILES = {f"/m/d/{number}": number for number in range(10)}


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    import_files(cluster, FILES)
    return cluster


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        yield opened_client


def import_files(cluster, objects_by_path, *arguments, **options):
    text = "".join(json.dumps({"path": path, "size": 1, "locations": [[7, object_id]]}) + "\n"
                   for path, object_id in objects_by_path.items())
    return cluster.run("import", "-", *arguments, stdin=text.encode(), **options)


def mirror_files(cluster, objects_by_path, *arguments, **options):
    return import_files(cluster, objects_by_path, "--mirror", "/m", "--expected-count",
                        len(objects_by_path), *arguments, **options)


def test_mirror_cancels_the_queued_locations_of_its_input(cluster, client):
    mirror_files(cluster, {"/m/d/0": 0})
    mirror_files(cluster, {path: number for path, number in FILES.items() if number != 9})
    assert drain_garbage(cluster, client) == [9]


@pytest.mark.parametrize("is_trashed", [False, True])
def test_mirror_suspends_delivery_for_a_second_owner(cluster, client, is_trashed):
    if is_trashed:
        client.remove_tree("/m/d")
    else:
        client.rename("/m/d", "/published")
    assert "shared-locations" in mirror_files(cluster, FILES, expected_status=1).stderr
    if is_trashed:
        client.purge_trash(client.list_trash()[0].id)
    else:
        mirror_files(cluster, {"/m/other": 99})
    assert drain_garbage(cluster, client) == []
    cluster.run("garbage", "resume", "shared-locations")
    client.create("/marker", locations=[(7, 100)])
    client.delete("/marker")
    assert drain_garbage(cluster, client) == [100]


def test_failed_mirror_does_not_free_a_sealed_file(cluster, client):
    client.seal_tree("/m/d")
    mirror_files(cluster, {"/m/copy": 1}, expected_status=1)
    cluster.run("import", "-", "--mirror", "/m", "--expected-count", len(FILES),
                stdin="\n".join(["path", *FILES, ""]).encode())
    cluster.run("garbage", "resume", "shared-locations")
    assert drain_garbage(cluster, client) == []


def test_mirror_needs_the_admin_role(cluster, client, tmp_path):
    config_path = cluster.issue_config(tmp_path, "owner", "--write", "/m")
    result = run_program("ridgeway", "--config", config_path, "import", "-", "--mirror", "/m",
                         "--expected-count", 1, stdin=b"path\n/m/new\n", expected_status=1)
    assert "needs the admin role" in result.stderr
    assert [entry.name for entry in client.list("/m")] == ["d"]


@pytest.mark.parametrize("locations", ["[]", "8:1"])
@pytest.mark.parametrize("arguments", [["--update"], ["--mirror", "/m", "--expected-count", 1]])
def test_line_without_a_version_relocates_no_sealed_file(cluster, client, locations, arguments):
    client.seal_tree("/m/d")
    result = cluster.run("import", "-", *arguments, expected_status=1,
                         stdin=f"path,locations\n/m/d/1,{locations}\n".encode())
    assert "if_version" in result.stderr
    assert client.lookup("/m/d/1").locations == [(7, 1)]


def test_mirror_limits_its_removals(cluster, client):
    files = [(f"/m/d/{number}", number) for number in range(1999)]
    import_files(cluster, dict(files))
    entries = dict(client.walk("/m"))
    for arguments in ([], ["--allow-empty"], ["--max-removals", 200]):
        # The last line would replace a file by a directory, which is a removal too.
        result = mirror_files(cluster, dict(files[:-201]) | {"/m/d/1998/new": 5000}, *arguments,
                              expected_status=1)
        assert "would remove 201 of the 2000 entries" in result.stderr
        assert dict(client.walk("/m")) == entries
    mirror_files(cluster, dict(files[:-200]))
    mirror_files(cluster, {f"/m/renamed/{number}": number for _, number in files[:-200]})
    mirror_files(cluster, {"/m/renamed/0": 0}, "--max-removals", 1798)
    assert drain_garbage(cluster, client) == list(range(1, 1999))


def test_mirror_refuses_an_export_that_ends_after_any_line(cluster, client):
    lines = cluster.run("export", "/m").stdout.splitlines(keepends=True)
    entries = dict(client.walk("/m"))
    for line_count in range(1, len(lines)):
        result = cluster.run("import", "-", "--mirror", "/m", "--max-removals", 100,
                             stdin="".join(lines[:line_count]).encode(), expected_status=1)
        assert "lacks its last line" in result.stderr
    cluster.run("import", "-", "--mirror", "/m", stdin="".join(reversed(lines)).encode())
    assert dict(client.walk("/m")) == entries
    cluster.run("import", "-", "--mirror", "/m", "--expected-count", len(lines) - 1,
                stdin="".join(lines[:-1]).encode())
    assert set(entries) - set(dict(client.walk("/m"))) == {json.loads(lines[-1])["path"]}


@pytest.mark.parametrize("arguments", [[], ["--allow-empty", "--max-removals", 100]])
def test_mirror_removes_nothing_for_an_input_that_may_be_truncated(cluster, client, arguments):
    exported_lines = cluster.run("export", "/m").stdout.splitlines(keepends=True)
    rewritten_lines = [json.dumps(json.loads(line)) + "\n" for line in exported_lines]
    new_line = '{"path": "/m/new"}\n'
    entries = dict(client.walk("/m"))
    mirror = ["import", "-", "--mirror", "/m", *arguments]
    for lines in ([new_line, *rewritten_lines[:-1]], [*exported_lines[:-1], new_line],
                  [line.replace("/d/0", "/d/renamed") for line in rewritten_lines]):
        result = cluster.run(*mirror, stdin="".join(lines).encode(), expected_status=1)
        assert "--expected-count" in result.stderr
        assert dict(client.walk("/m")) == entries
    cluster.run(*mirror, stdin="".join([new_line, *rewritten_lines]).encode())
    cluster.run(*mirror, stdin="".join(exported_lines).encode())
    assert dict(client.walk("/m")) == entries


def test_export_of_an_empty_directory_is_known_to_be_complete(cluster, client):
    client.mkdir("/empty", mode=0o755)  # Without attributes it has no line, and needs the count.
    exported = cluster.run("export", "/empty").stdout
    client.create("/empty/file")
    cluster.run("import", "-", "--mirror", "/empty", stdin=exported.encode())
    assert list(client.list("/empty")) == []


def test_mirror_counts_each_clone_as_a_removal(cluster, client):
    client.seal_tree("/m/d")
    for name in ("a", "z"):
        client.clone_tree("/m/d", f"/m/{name}")
        client.unseal_tree(f"/m/{name}")
    client.unseal_tree("/m/d")
    renamed_files = {path.replace("/d/", "/renamed/"): number for path, number in FILES.items()}
    for files, removal_count in ((FILES, 22), (renamed_files, 23)):
        result = mirror_files(cluster, files, "--max-removals", 21, expected_status=1)
        assert f"would remove {removal_count} of the 33 entries" in result.stderr
    mirror_files(cluster, renamed_files, "--max-removals", 23)


def test_mirror_keeps_what_its_plan_has_not_counted(cluster, client, tmp_path):
    create_files(client, "/staging", range(100, 110))
    paths = [f"/m/new/{number}" for number in range(100_000)]
    (tmp_path / "input.csv").write_text("\n".join(["path", *paths, ""]))
    process = SteppedCommand(cluster, "import", tmp_path / "input.csv", "--mirror", "/m",
                             "--expected-count", str(len(paths)), "--threads=1", "--timeout=120")
    try:
        process.advance_until(lambda: client.lookup_many(["/m/new"]) != [None])
        assert client.get_disk_usage("/m/new").file_count < len(paths)
        client.rename("/staging", "/m/published")
        client.update("/m/d/1", size=2)
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()
    assert process.returncode == 1
    assert [entry.name for entry in client.list("/m/d")] == ["1"]
    assert len(list(client.list("/m/published"))) == 10


def test_exports_of_equal_trees_have_equal_lines(cluster, create_cluster):
    exported = cluster.run("export", "/m").stdout
    other = create_cluster(node_count=1)
    other.run("import", "-", stdin=exported.encode())
    assert sorted(other.run("export", "/m").stdout.splitlines()) == sorted(exported.splitlines())


@pytest.mark.parametrize("expected_count", [9, 11])
def test_mirror_refuses_another_record_count(cluster, client, expected_count):
    files = {f"/m/new/{number}": 100 + number for number in range(10)}
    result = import_files(cluster, files, "--mirror", "/m", "--expected-count", expected_count,
                          expected_status=1)
    assert f"has 10 records instead of {expected_count}" in result.stderr
    assert [entry.name for entry in client.list("/m")] == ["d"]


@pytest.mark.parametrize("arguments", [[], ["--update"]])
def test_import_cancels_the_queued_locations_of_its_input(cluster, client, arguments):
    client.delete_many(["/m/d/1", "/m/d/9"])
    import_files(cluster, {path: number for path, number in FILES.items() if number != 9},
                 *arguments)
    assert drain_garbage(cluster, client) == [9]
    assert client.lookup("/m/d/1").locations == [(7, 1)]


@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize("arguments", [[], ["--update"], ["--mirror", "/m"]])
def test_import_refuses_a_delivered_location(cluster, client, arguments, is_acknowledged):
    client.delete("/m/d/1")
    batch = client.read_garbage()
    assert batch.locations == [(7, 1)]
    if is_acknowledged:
        client.acknowledge_garbage(batch)
    result = import_files(cluster, FILES, *arguments, expected_status=1)
    assert "7:1" in result.stderr and "restore" not in result.stderr
    assert client.lookup_many(["/m/d/1"]) == [None]
    assert drain_garbage(cluster, client) == ([] if is_acknowledged else [1])
    import_files(cluster, FILES, *arguments, "--accept-freed-data")
    assert client.lookup("/m/d/1").locations == [(7, 1)]


def test_import_needs_no_admin_role(cluster, client, tmp_path):
    config_path = cluster.issue_config(tmp_path, "owner", "--write", "/m")
    run_program("ridgeway", "--config", config_path, "import", "-",
                stdin=b"path,locations\n/m/new,7:100\n")
    assert client.lookup("/m/new").locations == [(7, 100)]


def test_complete_listing_undoes_a_truncated_one_within_the_garbage_delay(cluster, client):
    cluster.run("garbage", "enable", "--delay", 3600)
    mirror_files(cluster, dict(list(FILES.items())[:5]))
    assert drain_garbage(cluster, client) == []
    mirror_files(cluster, FILES)
    cluster.run("garbage", "enable", "--delay", 0)
    assert drain_garbage(cluster, client) == []
    assert {path: entry.locations[0].object for path, entry in client.walk("/m/d")} == FILES


def test_mirror_removes_nothing_for_an_export_that_lacks_a_line(cluster):
    lines = cluster.run("export", "/m").stdout.splitlines(keepends=True)
    for kept_lines in [lines[:1] + lines[2:], lines[-1:], lines[:2] + lines[-1:] + lines[-1:]]:
        result = cluster.run("import", "-", "--mirror", "/m", stdin="".join(kept_lines).encode(),
                             expected_status=1)
        assert "--expected-count" in result.stderr
    assert FILES.keys() <= cluster.export_entries().keys()


def test_mirror_accepts_sorted_and_concatenated_exports(cluster, client):
    create_files(client, "/m/e", [20, 21])
    client.update("/m/e/21", mtime_ns=2**62)  # The last line then has a further mark.
    lines = [line for path in ["/m/d", "/m/e"]
             for line in cluster.run("export", path).stdout.splitlines(keepends=True)]
    for input_lines in [lines, sorted(lines)]:
        client.create("/m/obsolete")
        cluster.run("import", "-", "--mirror", "/m", stdin="".join(input_lines).encode())
        assert "/m/obsolete" not in cluster.export_entries()


def test_mirror_removes_nothing_for_a_listing_before_an_export(cluster, client):
    create_files(client, "/m/e", [20, 21])
    listing = [json.dumps(json.loads(line)) + "\n"
               for line in cluster.run("export", "/m/d").stdout.splitlines()]
    export_lines = cluster.run("export", "/m/e").stdout.splitlines(keepends=True)
    entries = dict(client.walk("/m"))
    lines = listing[:-1] + export_lines
    mirror = ["import", "-", "--mirror", "/m"]
    result = cluster.run(*mirror, stdin="".join(lines).encode(), expected_status=1)
    assert "--expected-count" in result.stderr
    assert dict(client.walk("/m")) == entries
    cluster.run(*mirror, "--expected-count", len(lines), stdin="".join(lines).encode())
    assert set(entries) - set(dict(client.walk("/m"))) == {json.loads(listing[-1])["path"]}


def test_mirror_accepts_exports_with_byte_order_marks_crlf_and_empty_lines(cluster, client):
    create_files(client, "/m/e", [20, 21])
    exports = [cluster.run("export", path).stdout for path in ["/m/d", "/m/e"]]
    for prefix, terminator in [("\ufeff", "\n"), ("", "\r\n"), ("\n", "\n\n"),
                               ("\ufeff\r\n", "\r\n \t\r\n")]:
        client.create("/m/obsolete")
        text = "".join(prefix + export.replace("\n", terminator) for export in exports)
        cluster.run("import", "-", "--mirror", "/m", stdin=text.encode())
        assert "/m/obsolete" not in cluster.export_entries()
