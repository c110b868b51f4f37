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


@pytest.mark.parametrize("method", ["rm", "rm_file"])
@pytest.mark.parametrize("restriction", ["seal", "grant"])
def test_removal_follows_a_link_in_a_read_only_directory(cluster, file_system, directory, tmp_path,
                                                         method, restriction):
    file_system.pipe(f"{directory}/real/file", b"old")
    file_system.mkdir(f"{directory}/links")
    file_system.symlink("../real", f"{directory}/links/real")
    remover = file_system
    if restriction == "seal":
        file_system.client.seal_tree(f"{directory}/links")
    else:
        config_path = cluster.issue_config(tmp_path, "writer", "--read", directory,
                                           "--write", f"{directory}/real")
        remover = type(file_system)(config_path, object_store=tmp_path / "objects")
    getattr(remover, method)(f"{directory}/links/real/file")
    assert file_system.ls(f"{directory}/real") == []
    with pytest.raises(OSError) as caught:
        getattr(remover, method)(f"{directory}/links/real")
    assert caught.value.errno == (errno.EROFS if restriction == "seal" else errno.EACCES)
