"""The change feed and watches, through Python and the command line."""

import asyncio
import json
import os
import random
import signal
import subprocess
import threading

import pytest
import ridgeway

from disaster import Disaster
from local_cluster import get_program_path, wait_until


@pytest.fixture(scope="module")
def client(cluster):
    cluster.run("admin", "balancer", "off")
    cluster.run("changes", "enable")
    return ridgeway.Client(cluster.config_path, timeout=60)


def read_remaining_changes(client, cursor, path="/"):
    """Returns the changes up to now, and the cursor after them."""
    changes = []
    while (batch := client.read_changes(cursor, path, timeout=0)).changes:
        changes += batch.changes
        cursor = batch.cursor
    return changes, batch.cursor


def summarize_changes(changes):
    return [(change.kind, change.path, change.destination) for change in changes]


def test_each_write_has_its_kind_entry_and_credential(cluster, client, directory, tmp_path):
    writer = ridgeway.Client(cluster.issue_config(tmp_path, "alice", "--write", directory),
                             timeout=60)
    first, second, file_path = f"{directory}/a", f"{directory}/b", f"{directory}/a/f"
    cursor = client.get_change_cursor()
    writer.mkdir(first, mode=0o700)
    created = writer.create(file_path, size=5, locations=[(1, 2)], user_attributes={"k": b"v"})
    updated = writer.update(file_path, size=6)
    with pytest.raises(FileExistsError):
        writer.create(file_path)
    writer.rename(file_path, file_path, replace=True)
    client.seal_tree(first)
    client.seal_tree(first)
    client.unseal_tree(first)
    writer.rename(first, second)
    writer.remove_tree(second)
    (tree,) = (tree for tree in client.list_trash() if tree.path == second)
    writer.restore_trash(tree.id)
    writer.delete(f"{second}/f")
    writer.rmdir(second)
    client.remove_tree(directory, permanent=True)

    changes, _ = read_remaining_changes(client, cursor)
    assert summarize_changes(changes) == [
        ("mkdir", first, None), ("create", file_path, None), ("update", file_path, None),
        ("update", first, None), ("update", first, None), ("rename", first, second),
        ("rename", second, tree.trash_path), ("rename", tree.trash_path, second),
        ("delete", f"{second}/f", None), ("rmdir", second, None), ("remove_tree", directory, None)]
    assert [changes[index].entry for index in (1, 2, 8)] == [created, updated, updated]
    assert changes[0].entry.mode == 0o700 and changes[1].time_ns == created.mtime_ns
    assert changes[3].entry.version < changes[4].entry.version
    assert [index for index, change in enumerate(changes) if change.credential != "alice"] == [
        3, 4, 10]
    for call in (writer.get_change_cursor, lambda: writer.read_changes(cursor)):
        with pytest.raises(PermissionError):
            call()


def test_rename_between_shards_has_its_credential(cluster, client, directory, tmp_path):
    writer = ridgeway.Client(cluster.issue_config(tmp_path, "bob", "--write", directory),
                             timeout=60)
    client.mkdir(f"{directory}/remote")
    cluster.run("admin", "migrate", f"{directory}/remote", "--to", 2)
    client.create(f"{directory}/f")
    client.mkdir(f"{directory}/d")
    cursor = client.get_change_cursor()
    for name in ("f", "d"):
        writer.rename(f"{directory}/{name}", f"{directory}/remote/{name}")
    changes, _ = read_remaining_changes(client, cursor)
    assert [(change.destination, change.credential) for change in changes] == [
        (f"{directory}/remote/f", "bob"), (f"{directory}/remote/d", "bob")]


@pytest.mark.parametrize("is_remote", [False, True])
def test_mark_that_a_rename_inherits_is_reported(cluster, client, directory, is_remote):
    destination = f"{directory}/target/f"
    client.mkdir(f"{directory}/target")
    if is_remote:
        cluster.run("admin", "migrate", f"{directory}/target", "--to", 2)
    client.create(destination, locations=[(1, 2)], shared=True)
    client.create(f"{directory}/f", locations=[(1, 2)])
    cursor = client.get_change_cursor()
    client.rename(f"{directory}/f", destination, replace=True)
    entry = client.lookup(destination)
    changes, _ = read_remaining_changes(client, cursor)
    assert entry.is_shared and changes[-1].entry == entry


@pytest.mark.parametrize("options", [[], ["--parts"]])
def test_backup_prints_and_stores_its_cursor(cluster, client, directory, tmp_path, options):
    cursor = cluster.run_json("backup", tmp_path / "backup", *options)["change_cursor"]
    assert cluster.run("changes", "cursor", "--backup", tmp_path / "backup").stdout == cursor + "\n"
    client.create(f"{directory}/f")
    assert summarize_changes(read_remaining_changes(client, cursor)[0]) == [
        ("create", f"{directory}/f", None)]


def test_reader_continues_beside_a_paused_node(create_cluster):
    cluster = create_cluster()
    cluster.run("changes", "enable")
    client = ridgeway.Client(cluster.config_path, timeout=60)
    cursor = client.read_changes(client.get_change_cursor(), timeout=0.05).cursor
    status = cluster.get_status()
    leader = status["shards"][0]["leader"]
    (pid,) = (node["pid"] for node in status["nodes"] if node["id"] == leader)
    os.kill(pid, signal.SIGSTOP)
    client.create("/f")
    assert summarize_changes(read_remaining_changes(client, cursor)[0]) == [("create", "/f", None)]


def test_path_selects_the_rmdir_of_an_ancestor(client, directory):
    client.mkdir(f"{directory}/run")
    cursor = client.get_change_cursor()
    client.rmdir(f"{directory}/run")
    changes, _ = read_remaining_changes(client, cursor, f"{directory}/run/output")
    assert summarize_changes(changes) == [("rmdir", f"{directory}/run", None)]


def test_path_limit_and_repeated_cursor(client, directory):
    cursor = client.get_change_cursor()
    client.create(f"{directory}-sibling")
    paths = [os.fsencode(f"{directory}/{number}") + b"\xff" for number in range(5)]
    for path in paths:
        client.create(path)
    for _ in range(2):
        batch = client.read_changes(cursor.decode(), os.fsencode(directory), timeout=0, limit=3)
        assert [change.path for change in batch.changes] == paths[:3]
    changes, cursor = read_remaining_changes(client, batch.cursor, os.fsencode(directory))
    assert [change.path for change in changes] == paths[3:]
    assert client.read_changes(cursor, timeout=0.05).changes == []


@pytest.mark.parametrize("damage", [lambda cursor: b"", lambda cursor: cursor[:-2],
                                    lambda cursor: cursor[::-1]])
def test_damaged_cursor_is_refused(client, damage):
    with pytest.raises(OSError, match="the cursor is damaged"):
        client.read_changes(damage(client.get_change_cursor()))


def test_asyncio_reader_waits_for_a_change(cluster, client, directory):
    async def read_first_change():
        async with ridgeway.AsyncClient(cluster.config_path, timeout=60) as reader:
            cursor = await reader.get_change_cursor()
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(reader.read_changes(cursor, timeout=600), 0.1)
            batch = asyncio.create_task(reader.read_changes(cursor, timeout=600))
            await reader.create(f"{directory}/f")
            return (await batch).changes

    assert summarize_changes(asyncio.run(read_first_change())) == [
        ("create", f"{directory}/f", None)]


def test_follow_ends_with_a_cursor_at_a_signal(cluster, client, directory, tmp_path):
    cursor = cluster.run("changes", "cursor").stdout.strip()
    output_path = tmp_path / "changes.jsonl"
    with output_path.open("wb") as output:
        process = subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                                    "changes", "read", "--follow", "--cursor", cursor],
                                   stdout=output)
    try:
        client.create(f"{directory}/f", size=3)
        wait_until(lambda: '"kind"' in output_path.read_text(), "the line of the create")
        process.terminate()  # A background job inherits SIGINT as ignored.
        assert process.wait(timeout=60) == 0
    finally:
        process.kill()
    lines = [json.loads(line) for line in output_path.read_text().splitlines()]
    assert [(line["kind"], line["entry"]["size"]) for line in lines if "kind" in line] == [
        ("create", 3)]
    assert client.read_changes(lines[-1]["cursor"], timeout=0).changes == []


def run_random_writes(cluster, seed, should_stop, write_counts):
    client = ridgeway.Client(cluster.config_path, timeout=60)
    generator = random.Random(seed)

    def choose_path(depth):
        return "/".join([f"/top{generator.randrange(3)}",
                         *(f"d{generator.randrange(3)}" for _ in range(depth))])

    def choose_directory():
        return choose_path(generator.randint(1, 2))

    def choose_file():
        return f"{choose_path(generator.randint(0, 2))}/f{generator.randrange(8)}"

    def restore_tree():
        for tree in client.list_trash()[-1:]:
            client.restore_trash(tree.id, choose_directory())

    def toggle_seal():
        path = choose_directory()
        client.seal_tree(path)
        client.unseal_tree(path)

    writes = [lambda: client.mkdir(choose_directory(), parents=True),
              lambda: client.create(choose_file(), size=seed, replace=True, uid=seed),
              lambda: client.update(choose_file(), locations=[(1, generator.getrandbits(60))]),
              lambda: client.update(choose_path(1), mode=generator.randrange(0o777)),
              lambda: client.rename(choose_file(), choose_file(), replace=True),
              lambda: client.rename(choose_directory(), choose_directory(), replace=True),
              lambda: client.delete(choose_file()),
              lambda: client.remove_tree(choose_directory(), generator.random() < 0.5),
              restore_tree, toggle_seal]
    while not should_stop.is_set():
        try:
            generator.choices(writes, weights=[8, 16, 8, 2, 8, 8, 2, 1, 1, 1])[0]()
            write_counts[seed] += 1
        except OSError:
            pass


def describe_entry(entry):
    """Keeps the fields that `export` prints."""
    omitted = {"path", "id", "version", "name", "seal_id"}
    if entry["type"] == "directory":
        omitted |= {"size", "locations"}
    return {field: value for field, value in entry.items() if field not in omitted}


def replay_line(entries, line):
    path = line["path"]
    if line["kind"] in ("create", "mkdir", "update"):
        assert (path in entries) == (line["kind"] == "update") or line["kind"] == "create", line
        entries[path] = describe_entry(line["entry"])
        return
    assert entries[path] == describe_entry(line["entry"]), line
    tree = {old_path: entries.pop(old_path) for old_path in list(entries)
            if old_path == path or old_path.startswith(path + "/")}
    if line["kind"] == "rename":
        entries.update((line["destination"] + old_path[len(path):], entry)
                       for old_path, entry in tree.items())


def test_replay_from_a_backup_reproduces_the_namespace(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    cluster.run("changes", "enable")
    client = ridgeway.Client(cluster.config_path, timeout=60)
    for number in range(3):
        client.mkdir(f"/top{number}/d0", parents=True)
        client.create_many(f"/top{number}/d0/f{index}" for index in range(8))
    cluster.run("admin", "migrate", "/top1", "--to", 2)
    cluster.run("backup", tmp_path / "backup")
    entries = {path: describe_entry(entry) for path, entry in cluster.export_entries().items()}
    cursor = cluster.run_json("changes", "cursor", "--backup", tmp_path / "backup")["cursor"]

    def replay_changes():
        nonlocal cursor
        output = cluster.run("changes", "read", "--cursor", cursor, "--timeout", 60).stdout
        for line in map(json.loads, output.splitlines()):
            if "cursor" in line:
                cursor = line["cursor"]
            else:
                replay_line(entries, line)

    def add_node():
        cluster.node_count += 1
        cluster.run("cluster", "add", "--directory", cluster.directory, "--nodes", 1)

    should_stop = threading.Event()
    write_counts = [0] * 3
    writers = [threading.Thread(target=run_random_writes,
                                args=(cluster, seed, should_stop, write_counts))
               for seed in range(len(write_counts))]
    steps = [lambda: cluster.run("admin", "split", "/top2", "--fragments", 3, "--timeout", 120),
             lambda: cluster.stop_nodes(1), cluster.start, add_node,
             lambda: cluster.run("admin", "migrate", "/top0", "--to", 4, "--timeout", 120),
             lambda: cluster.run("admin", "merge", "/top2", "--timeout", 120)]
    for writer in writers:
        writer.start()
    try:
        for step in steps:
            step()
            expected_count = sum(write_counts) + 100
            wait_until(lambda: sum(write_counts) >= expected_count, "further writes")
            replay_changes()
    finally:
        should_stop.set()
        for writer in writers:
            writer.join()
    replay_changes()
    assert {path: entry for path, entry in entries.items() if not path.startswith("/../")} == {
        path: describe_entry(entry) for path, entry in cluster.export_entries().items()}


def test_slow_reader_and_disabled_feed_expire_the_cursor(create_cluster):
    cluster = create_cluster(node_count=1, start=False)
    cluster.start("--memory-limit-mib", 256)  # The buffer has 2 MiB.
    client = ridgeway.Client(cluster.config_path, timeout=60)
    with pytest.raises(OSError, match="changes enable"):
        client.get_change_cursor()
    cluster.run("changes", "enable")
    old_cursor = cursor = client.get_change_cursor()
    cluster.run("changes", "enable")
    for round_number in range(4):
        paths = [f"/{round_number}-{number:0200}" for number in range(4000)]
        client.create_many(paths)
        changes, cursor = read_remaining_changes(client, cursor)
        assert sorted(change.path for change in changes) == paths
    with pytest.raises(ridgeway.CursorExpiredError):
        client.read_changes(old_cursor)
    assert "cursor_expired" in cluster.run("changes", "read", "--cursor", old_cursor.decode(),
                                           expected_status=1).stderr

    cluster.stop()
    cluster.start()
    assert client.read_changes(cursor, timeout=0).changes == []
    cluster.run("changes", "disable")
    client.create("/missed")
    cluster.run("changes", "enable")
    with pytest.raises(ridgeway.CursorExpiredError, match="disabled"):
        client.read_changes(cursor)


def test_cursor_of_another_cluster_has_expired(create_cluster, client, tmp_path):
    other = create_cluster(node_count=1)
    other.run("backup", tmp_path / "backup")
    assert "has no cursor" in other.run("changes", "cursor", "--backup", tmp_path / "backup",
                                        expected_status=1).stderr
    other.run("changes", "enable")
    with pytest.raises(ridgeway.CursorExpiredError, match="another cluster"):
        client.read_changes(other.run("changes", "cursor").stdout.strip())


def test_recovery_expires_the_cursor(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    cluster = disaster.cluster
    cluster.run("changes", "enable")
    cursor = disaster.client.get_change_cursor()
    disaster.stop_survivor()
    disaster.client.create("/lost/unrecovered")
    disaster.lose_majority()
    cluster.run("admin", "recover-shard", *disaster.get_groups_without_majority(),
                "--accept-data-loss")
    cluster.run("status", "--wait")
    cluster.run("changes", "enable")
    client = ridgeway.Client(cluster.config_path, timeout=60)
    with pytest.raises(ridgeway.CursorExpiredError):
        read_remaining_changes(client, cursor)
    cursor = client.get_change_cursor()
    client.create("/lost/new")
    assert summarize_changes(read_remaining_changes(client, cursor)[0]) == [
        ("create", "/lost/new", None)]


def test_watch_reports_differences_with_only_a_read_grant(cluster, client, directory, tmp_path):
    reader = ridgeway.Client(cluster.issue_config(tmp_path, "reader", "--read", directory),
                             timeout=60)
    for name in ("deleted", "kept", "replaced", "retyped", "updated"):
        client.create(f"{directory}/{name}")
    watch = reader.watch_directory(directory, interval_s=0.01, timeout=0.05)
    client.create(f"{directory}/transient")
    for name in ("deleted", "retyped", "transient"):
        client.delete(f"{directory}/{name}")
    client.create(f"{directory}/replaced", replace=True)
    client.mkdir(f"{directory}/retyped")
    client.update(f"{directory}/updated", size=1)
    assert [(change.kind, os.path.basename(change.path)) for change in watch] == [
        ("delete", "deleted"), ("delete", "retyped"), ("create", "replaced"), ("mkdir", "retyped"),
        ("update", "updated")]
    client.create_many(f"{directory}/{number}" for number in range(1000))
    with pytest.raises(OSError, match="more than 1000 children"):
        next(watch)
    client.remove_tree(directory)
    with pytest.raises(FileNotFoundError):
        next(watch)


def test_asyncio_watch(cluster, directory):
    async def wait_for_checkpoint():
        async with ridgeway.AsyncClient(cluster.config_path, timeout=60) as client:
            watch = await client.watch_directory(directory, interval_s=0.01)
            entry = await client.create(f"{directory}/_SUCCESS")
            async for change in watch:
                return change.entry == entry

    assert asyncio.run(wait_for_checkpoint())
