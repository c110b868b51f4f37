"""A writer follows symbolic links, as on a local file system."""

import errno
import os

import pytest

from test_fsspec_writers import file_system

__all__ = ["file_system"]  # A fixture.

LINKS = {"to_file": "real/file", "to_directory": "real", "chain": "to_directory/../to_file",
         "dangling": "to_directory/../real/missing", "loop": "loop"}


@pytest.mark.parametrize("mode", ["wb", "ab", "xb"])
@pytest.mark.parametrize("name", ["to_file", "chain", "dangling", "loop", "to_directory/file",
                                  "to_directory/new", "to_directory/parent/new", "to_file/below"])
def test_writer_follows_links(file_system, directory, tmp_path, name, mode):
    local_root = tmp_path / "local"
    (local_root / "real").mkdir(parents=True)
    (local_root / "real/file").write_bytes(b"old")
    file_system.pipe(f"{directory}/real/file", b"old")
    for link_name, target in LINKS.items():
        os.symlink(target, local_root / link_name)
        file_system.client.create_symlink(f"{directory}/{link_name}", target)
    if "parent" in name:  # fsspec creates it.
        (local_root / "real/parent").mkdir()

    def write_file(open_file, root):
        try:
            with open_file(f"{root}/{name}", mode) as file:
                file.write(b"new")
        except OSError as error:
            return errno.EEXIST if name == "loop" and mode == "xb" else error.errno

    assert write_file(file_system.open, directory) == write_file(open, local_root)
    assert file_system.cat(file_system.find(f"{directory}/real")) == {
        f"{directory}/{path.relative_to(local_root)}": path.read_bytes()
        for path in (local_root / "real").rglob("*") if path.is_file()}
    assert all(file_system.islink(f"{directory}/{link_name}") for link_name in LINKS)
