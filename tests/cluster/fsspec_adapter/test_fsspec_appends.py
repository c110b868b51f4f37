"""An append costs its own bytes."""

import random
from unittest import mock

import pytest

import ridgeway
from ridgeway._appends import count_kept_parts
from test_fsspec_writers import count_objects, file_system, path

__all__ = ["file_system", "path"]  # Fixtures.


def append_bytes(file_system, path, data):
    with file_system.open(path, "ab") as file:
        file.write(data)


def test_appends_cost_their_own_bytes(file_system, path, tmp_path):
    expected = bytes(1_000_000)
    file_system.pipe(path, expected)
    for index in range(200):
        with file_system.open(path, "ab") as file:
            assert file.tell() == len(expected)
            file.write(b"%100d" % index)
        expected += b"%100d" % index
    assert file_system.cat(path) == expected
    assert sum(item.stat().st_size for item in (tmp_path / "objects").rglob("*")
               if item.is_file()) < 1_000_000 + 4 * 20_000
    assert len(file_system.info(path)["locations"]) < 25


@pytest.mark.parametrize("max_exponent", [0, 10, 30])
def test_merges_bound_the_locations_and_the_copies(max_exponent):
    generator = random.Random(max_exponent)
    sizes, copied_bytes = [], 0
    for _ in range(3000):
        kept_count = count_kept_parts(sizes)
        copied_bytes += sum(sizes[kept_count:])
        sizes[kept_count:] = [sum(sizes[kept_count:]) + 2 ** generator.randint(0, max_exponent)]
        assert len(sizes) <= 1024
    assert copied_bytes < 5 * sum(sizes)


def test_append_copies_an_object_that_is_longer_than_the_file(file_system, path):
    file_system.client.update(path, size=2)
    append_bytes(file_system, path, b"ive")
    assert file_system.cat(path) == b"olive"


def test_append_copies_if_locations_are_copies(file_system, path):
    file_system.client.update(path, layout="copies")
    append_bytes(file_system, path, b"er")
    assert (file_system.cat(path), len(file_system.info(path)["locations"])) == (b"older", 1)


def test_append_copies_in_a_cluster_without_layouts(file_system, path, tmp_path):
    update = file_system.client.update

    def refuse_layout(*arguments, layout=None, **options):
        return update(*arguments, **(options | {"if_version": 1 << 53} if layout else options))

    with mock.patch.object(file_system.client, "update", refuse_layout):
        append_bytes(file_system, path, b"er")
    assert (file_system.cat(path), len(file_system.info(path)["locations"])) == (b"older", 1)
    assert count_objects(tmp_path) == 2


def test_refused_append_deletes_only_its_own_object(file_system, path, tmp_path):
    file = file_system.open(path, "ab")
    file.write(b"er")
    file_system.touch(path, truncate=False)
    with pytest.raises(ridgeway.VersionMismatchError):
        file.close()
    assert (file_system.cat(path), count_objects(tmp_path)) == (b"old", 1)


def test_overwrite_keeps_the_mode_and_the_owner(file_system, path):
    file_system.client.update(path, mode=0o600, uid=7, gid=8)
    file_system.pipe(path, b"new")
    entry = file_system.client.lookup(path)
    assert (entry.mode, entry.uid, entry.gid) == (0o600, 7, 8)
