"""Listings by part, by prefix, sorted, and page by page."""

import errno
import os

import pytest
import ridgeway

NAMES = [f"{prefix}-{index}" for prefix in ("sample", "label") for index in range(2500)] + [
    "sample", "\udcff", "\U00010000"]


@pytest.fixture(scope="module")
def client(cluster):
    with ridgeway.Client(cluster.config_path) as opened_client:
        opened_client.mkdir("/wide")
        opened_client.create_many(f"/wide/{name}" for name in NAMES)
        yield opened_client


def get_names(entries):
    return [entry.name for entry in entries]


def read_pages(client, path, cursor=None, **options):
    names = []
    while True:
        entries, cursor = client.list_page(path, cursor, **options)
        names += get_names(entries)
        if cursor is None:
            return names
        assert len(entries) == options.get("limit", 1000)


def test_order_and_parts_do_not_depend_on_the_fragments(cluster, client):
    order = read_pages(client, "/wide")
    parts = [read_pages(client, "/wide", part=(index, 7), limit=300) for index in range(7)]
    assert sum(parts, []) == order and sorted(order) == sorted(NAMES)
    assert min(map(len, parts)) > len(NAMES) / 7 * 0.7
    first_page = client.list_page("/wide", limit=123)

    cluster.run("admin", "split", "/wide", "--fragments", 3)
    with ridgeway.Client(cluster.config_path) as other_client:
        assert read_pages(other_client, "/wide", first_page.cursor) == order[123:]
    for index, part in enumerate(parts):
        assert sorted(get_names(client.list("/wide", part=(index, 7)))) == sorted(part)


@pytest.mark.parametrize("prefix", ["", "sample", "sample-12", "missing", "\udcff"])
def test_prefix_selects_the_names(client, prefix):
    expected = sorted((name for name in NAMES if name.startswith(prefix)), key=os.fsencode)
    assert get_names(client.list("/wide", prefix=prefix, sort=True)) == expected
    assert get_names(client.list("/wide", limit=20, prefix=prefix, sort=True)) == expected[:20]
    assert len(list(client.list("/wide", limit=20, prefix=prefix))) == min(len(expected), 20)
    assert sorted(read_pages(client, "/wide", prefix=prefix, limit=50), key=os.fsencode) == expected


def test_shards_apply_the_prefix(client):
    def count_requests(**options):
        initial_count = client.get_statistics().request_count
        read_pages(client, "/wide", limit=10, **options)
        return client.get_statistics().request_count - initial_count

    assert count_requests(prefix="missing") < 10


def test_parts_of_a_walk_divide_the_children_of_its_root(client, directory):
    for index in range(20):
        client.mkdir(f"{directory}/{index}/child", parents=True)
    paths = [path for path, _ in client.walk(directory, sort=True)]
    assert paths == sorted(paths) and len(paths) == 40
    for index in range(3):
        names = get_names(client.list(directory, part=(index, 3)))
        assert {path for path, _ in client.walk(directory, part=(index, 3))} == {
            f"{directory}/{name}{suffix}" for name in names for suffix in ("", "/child")}


def test_cursor_belongs_to_one_listing(create_cluster, client, directory):
    client.create_many(f"{directory}/{index}" for index in range(3))
    cursor = client.list_page(directory, limit=1).cursor
    other_client = ridgeway.Client(create_cluster(node_count=1).config_path)
    other_client.mkdir(directory)
    for reader, options, message in [
            (other_client, {"cursor": cursor}, "another cluster"),
            (client, {"cursor": cursor[:-1]}, "damaged"),
            (client, {"cursor": cursor[:20] + bytes([cursor[20] ^ 1]) + cursor[21:]}, "damaged"),
            (client, {"cursor": cursor, "part": (1, 2)}, "another part or prefix"),
            (client, {"cursor": cursor, "prefix": "1"}, "another part or prefix"),
            (client, {"part": (2, 2)}, "not below the part count"),
            (client, {"prefix": "a/b"}, "has a slash"),
            (client, {"limit": 0}, "the minimum is 1")]:
        with pytest.raises(OSError, match=message) as caught:
            reader.list_page(directory, **options)
        assert caught.value.errno == errno.EINVAL
    with pytest.raises(ValueError, match="cursor"):
        client.list_page(directory, b"")
    client.remove_tree(directory)
    client.mkdir(directory)
    with pytest.raises(FileNotFoundError):
        client.list_page(directory, cursor)
