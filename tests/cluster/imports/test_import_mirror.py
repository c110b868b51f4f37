"""`import --mirror`, and what it shares with `import --update`."""

import json
import signal

import pytest
import ridgeway

from local_cluster import wait_until
from stepped_command import SteppedCommand

END_MARKER = (9, 9)


@pytest.fixture
def client(cluster):
    cluster.run("admin", "balancer", "off")  # One queue keeps the order that the tests need.
    cluster.run("garbage", "enable", "--skip-check")
    with ridgeway.Client(cluster.config_path) as opened_client:
        yield opened_client


def make_file(path, *objects, **fields):
    return {"path": path, "type": "file", "size": len(objects), "mtime_ns": 1,
            "locations": [{"server": 1, "object": number} for number in objects], **fields}


def make_directory(path, **fields):
    return {"path": path, "type": "directory", "mtime_ns": 1, **fields}


def import_lines(cluster, directory, lines, *arguments, suffix="", **options):
    text = "".join(json.dumps(line | {"path": directory + line["path"]}) + "\n" for line in lines)
    if "--mirror" in arguments:
        arguments += ("--expected-count", len(lines))
    return cluster.run("import", "-", "--json", *arguments, stdin=(text + suffix).encode(),
                       **options)


def collect_garbage(client, directory):
    """Returns the objects that were queued before a marker of the same shard."""
    client.create(f"{directory}/marker", locations=[END_MARKER])
    client.delete(f"{directory}/marker")
    locations = []

    def read_batch():
        batch = client.read_garbage()
        locations.extend(batch.locations)
        client.acknowledge_garbage(batch)
        return END_MARKER in locations

    wait_until(read_batch, "the marker in the garbage queue")
    return sorted(location.object for location in locations if location != END_MARKER)


def test_mirror_converges_and_frees_only_what_its_input_lacks(cluster, client, directory):
    import_lines(cluster, directory, [
        make_file("/unchanged", 1), make_file("/old/renamed", 2), make_file("/old/a/deleted", 3),
        make_file("/to_directory", 4), make_file("/to_file/moved", 5, 6), make_file("/to_link", 7),
        make_file("/from_link", link_target="a"), make_file("/retargeted", link_target="a"),
        make_file("/chmod", 8, mode=0o600, uid=1), make_directory("/directory", uid=1)])
    unchanged_entry = client.lookup(f"{directory}/unchanged")
    lines = [
        make_file("/unchanged", 1), make_file("/renamed", 2), make_directory("/to_directory"),
        make_file("/to_directory/moved", 4), make_file("/to_file", 5),
        make_file("/to_link", link_target="b"), make_file("/from_link", 10),
        make_file("/retargeted", link_target="b"), make_file("/chmod", 8, mode=0o644),
        make_directory("/directory", mtime_ns=2, gid=2)]
    # Without a delay, a verification would drop a wrongly queued location before the count.
    cluster.run("garbage", "enable", "--delay", 3600)
    former_count = cluster.run_json("garbage", "status")["location_count"]
    summary = json.loads(import_lines(cluster, directory, lines, "--mirror", directory).stdout)
    queued_count = cluster.run_json("garbage", "status")["location_count"] - former_count
    cluster.run("garbage", "enable", "--delay", 0)
    assert queued_count == 3
    assert (summary["updated_file_count"], summary["removed_count"]) == (2, 9)
    assert cluster.export_entries(directory) == {
        directory + line["path"]: line | {"path": directory + line["path"]} for line in lines}
    assert collect_garbage(client, directory) == [3, 6, 7]

    entries = dict(client.walk(directory))
    import_lines(cluster, directory, lines, "--mirror", directory)
    assert dict(client.walk(directory)) == entries
    assert entries[f"{directory}/unchanged"] == unchanged_entry


def test_killed_mirror_frees_no_location_of_its_input(cluster, client, directory, tmp_path):
    count = 3000
    objects = range(count, 2 * count)  # The other tests' files in this cluster have lower ones.
    import_lines(cluster, directory, [make_file(f"/old/{index}", index, count + index)
                                      for index in objects])
    # Each file is renamed, and loses its second location.
    lines = [make_file(f"{directory}/new/{index}", index) for index in objects]
    input_path = tmp_path / "input.jsonl"
    input_path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    arguments = ["import", str(input_path), "--mirror", directory, "--expected-count", str(count)]

    def count_files(path):
        return sum(1 for _ in client.list(path)) if client.lookup_many([path])[0] else 0

    for has_phase_started in (lambda: count_files(f"{directory}/new") > 0,
                              lambda: count_files(f"{directory}/old") < count):
        with SteppedCommand(cluster, *arguments, "--timeout=120") as process:
            process.advance_until(has_phase_started)
            process.kill()
        assert process.returncode == -signal.SIGKILL
    cluster.run(*arguments)
    assert [entry.name for entry in client.list(directory)] == ["new"]
    assert count_files(f"{directory}/new") == count
    assert collect_garbage(client, directory) == [count + index for index in objects]


def test_update_rewrites_no_unchanged_file_and_frees_no_location_of_its_input(cluster, client,
                                                                              directory):
    import_lines(cluster, directory, [make_file("/log", 21), make_file("/log.1", 22),
                                      make_file("/unchanged", 23, mode=0o600)])
    unchanged_entry = client.lookup(f"{directory}/unchanged")
    import_lines(cluster, directory, [make_file("/log", 24), make_file("/log.1", 21),
                                      make_file("/unchanged", 23)], "--update")
    assert client.lookup(f"{directory}/unchanged") == unchanged_entry
    assert collect_garbage(client, directory) == [22]


@pytest.mark.parametrize("lines, suffix, message", [
    ([make_file("/new")], '{"path": "/trunc', "has changed nothing"),
    ([make_file("/new"), {"path": "", "type": "incomplete"}], "", "has changed nothing"),
    ([make_file("/new"), make_file("/new/child")], "", "another type"),
    ([make_file("-elsewhere")], "", "no path at or below"),
    ([], "", "no path at or below"),
    ([make_file("/sealed/new")], "", "has removed nothing")])
@pytest.mark.parametrize("arguments", [[], ["--keep-going"]])
def test_mirror_removes_nothing_after_an_error(cluster, client, directory, lines, suffix, message,
                                               arguments):
    import_lines(cluster, directory, [make_file("/old"), make_directory("/sealed")])
    client.seal_tree(f"{directory}/sealed")
    entries = dict(client.walk(directory))
    assert message in import_lines(cluster, directory, lines, "--mirror", directory, *arguments,
                                   suffix=suffix, expected_status=1).stderr
    assert dict(client.walk(directory)) == entries


def test_update_replaces_a_storage_server_in_a_sealed_tree(cluster, client, directory):
    import_lines(cluster, directory, [make_file("/v1/file", 31, mode=0o644)])
    client.seal_tree(f"{directory}/v1")
    line, = cluster.run_json("find", f"{directory}/v1", "--server", 1)
    line["locations"] = [[2, 31]]
    cluster.run("import", "-", "--update", stdin=json.dumps(line).encode())
    assert client.lookup(f"{directory}/v1/file").locations == [(2, 31)]
    assert collect_garbage(client, directory) == [31]
