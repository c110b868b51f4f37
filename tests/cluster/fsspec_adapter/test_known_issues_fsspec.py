"""Known issues of the fsspec file system."""

import contextlib
import os
from unittest import mock

import pytest

from expected_failure import convert_setup_assertions
from test_fsspec_caches import create_cache, requires_write_cache
from test_fsspec_staging import client, collect_garbage, file_system, refuse_locks
from test_fsspec_writer_owners import run_program
from test_fsspec_writers import restore_replaced_files

__all__ = ["client", "file_system"]  # Fixtures.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `close` publishes")
def test_flushed_bytes_survive_their_process(file_system):
    with convert_setup_assertions():
        run_program(file_system, "/file", """
import os
file = file_system.open(path, "a")
print("new", file=file, flush=True)
os._exit(0)""")
    assert file_system.cat("/file") == b"oldnew\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy needs two new entries")
def test_file_that_an_unclosed_writer_replaces_with_one_grant_is_in_the_trash(client, file_system,
                                                                              tmp_path):
    config_path = client.cluster.issue_config(tmp_path, "writer", "--write", "/file")
    restricted = type(file_system)(config_path, object_store=tmp_path / "objects")
    with convert_setup_assertions():
        run_program(restricted, "/file", "file_system.open(path, 'w').write('new')")
    assert restore_replaced_files(file_system, "/file") == [b"old"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing refuses the late write")
def test_suspended_writer_of_a_store_without_locks_publishes_no_freed_object(client, file_system):
    create = file_system.client.create

    def collect_and_create(*arguments, **options):
        with convert_setup_assertions():
            collect_garbage(client, file_system.object_store)
        return create(*arguments, **options)

    former_locations = client.lookup("/file").locations
    with refuse_locks(), mock.patch.object(file_system.client, "create", collect_and_create):
        with contextlib.suppress(OSError):
            file_system.pipe("/file", b"new")
    assert client.lookup("/file").locations == former_locations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a new store")
def test_unmounted_store_without_a_line_in_fstab_takes_no_new_file(client, file_system, tmp_path):
    unmounted = type(file_system)(client.cluster.config_path, object_store=tmp_path / "unmounted")
    with contextlib.suppress(OSError):
        unmounted.pipe("/new", b"new")
    assert not file_system.exists("/new")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resolves every mount point")
def test_first_write_does_not_access_an_unrelated_mount_point(client, tmp_path, file_system):
    mount_point = tmp_path / "unrelated"
    (tmp_path / "fstab").write_text(f"server:/export {mount_point} nfs defaults 0 0\n")
    unused = type(file_system)(client.cluster.config_path, object_store=tmp_path / "unused")
    with (mock.patch("ridgeway.object_store._FSTAB_PATH", str(tmp_path / "fstab")),
          mock.patch("os.lstat", wraps=os.lstat) as lstat):
        unused.pipe("/new", b"new")
    assert mock.call(str(mount_point)) not in lstat.call_args_list


@requires_write_cache
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record keeps the former uid")
def test_check_files_serves_no_write_that_a_rename_has_rolled_back(file_system):
    cache = create_cache("filecache", file_system, check_files=True)
    cache.cat("/file")
    file_system.mv("/file", "/backup")
    cache.pipe("/file", b"new")
    file_system.mv("/backup", "/file")
    assert cache.cat("/file") == b"old"
