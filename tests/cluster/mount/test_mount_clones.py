"""Neither a mount nor fsspec changes or frees an object that a clone shares with its source."""

import os

from mounts import list_objects, manage_mounts
from ridgeway.fsspec import RidgewayFileSystem
from test_fsspec_staging import client, collect_garbage

__all__ = ["client"]  # A fixture.


def change_file(open_file, path, mode, change):
    with open_file(path, mode) as file:
        change(file)


def test_changes_of_a_clone_leave_its_source_intact(client, tmp_path):
    file_system = RidgewayFileSystem(client.cluster.config_path, 60, tmp_path / "objects")
    with manage_mounts(client.cluster, "/", tmp_path) as create_mount:
        mount = create_mount()
        (mount / "source").mkdir()
        for index in range(9):
            (mount / f"source/{index}").write_bytes(b"data")
        client.seal_tree("/source")
        client.clone_tree("/source", "/clone")
        clone = mount / "clone"
        change_file(open, clone / "0", "ab", lambda file: file.write(b"+"))
        change_file(open, clone / "1", "r+b", lambda file: file.write(b"D"))
        change_file(open, clone / "2", "r+b", lambda file: file.truncate(2))
        (clone / "3").write_bytes(b"new")
        os.rename(clone / "4", clone / "5")
        os.unlink(clone / "6")
        change_file(file_system.open, "/clone/7", "ab", lambda file: file.write(b"+"))
        file_system.pipe("/clone/8", b"new")
        expected = {"0": b"data+", "1": b"Data", "2": b"da", "3": b"new", "5": b"data",
                    "7": b"data+", "8": b"new"}

        def read_directory(name):
            return {path.name: path.read_bytes() for path in (create_mount() / name).iterdir()}

        collect_garbage(client, file_system.object_store)
        assert read_directory("source") == {str(index): b"data" for index in range(9)}
        client.unseal_tree("/source")
        for index in range(9):
            os.unlink(mount / f"source/{index}")
        collect_garbage(client, file_system.object_store)
        assert read_directory("clone") == expected
        assert len(list_objects(tmp_path)) == sum(
            len(entry.locations) for entry in client.list("/clone"))
