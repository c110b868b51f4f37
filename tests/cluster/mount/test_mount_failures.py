"""What a mount stores and shows after failed writes, refused commits, kills and its own end."""

import ctypes
import errno
import mmap
import os
import platform
import signal
import sqlite3
import struct
import subprocess
import sys
from contextlib import closing, suppress

import pytest

import ridgeway
from file_process import LIBC, FileProcess, map_file
from local_cluster import wait_until
from mounts import (append_bytes, client, create_mount, delete_objects, expect_errno, fill_store,
                    list_objects, mount, other_mount, refuse_commits, store_objects)
from node_pause import pause_nodes

__all__ = ["client", "create_mount", "mount", "other_mount"]  # Fixtures.


def test_failed_overwrite_keeps_the_former_contents(mount, other_mount):
    (mount / "file").write_bytes(b"former")
    file = open(mount / "file", "wb", 0)
    file.write(b"new")
    with fill_store(mount), expect_errno(errno.ENOSPC):
        file.write(b"er")
    assert (mount / "file").read_bytes() == b"former"
    for call in (lambda: file.write(b"er"), lambda: os.fsync(file.fileno()),
                 lambda: os.rename(mount / "file", mount / "other"), file.close):
        with expect_errno(errno.ENOSPC):
            call()
    assert (other_mount / "file").read_bytes() == b"former"
    os.rename(mount / "file", mount / "other")


def test_failed_write_in_place_changes_nothing(mount, other_mount):
    (mount / "file").write_bytes(b"0123456789")
    with open(mount / "file", "r+b", 0) as file:
        file.write(b"a")
        assert file.read() == b"123456789"
        with fill_store(mount, 5), expect_errno(errno.ENOSPC):
            os.pwrite(file.fileno(), b"XXXXXX", 2)
        assert (mount / "file").read_bytes() == b"a123456789"
        os.pwrite(file.fileno(), b"b", 9)
    assert (other_mount / "file").read_bytes() == b"a12345678b"


def test_rename_fails_while_a_descriptor_has_lost_its_changes(mount, client, directory):
    (mount / "good").write_bytes(b"former")
    file = open(mount / "temporary", "wb", 0)
    file.write(b"new")
    with refuse_commits(client, directory), expect_errno(errno.EROFS):
        os.fsync(file.fileno())
    for call in (lambda: os.rename(mount / "temporary", mount / "good"), file.close):
        with expect_errno(errno.EROFS):
            call()
    assert (mount / "good").read_bytes() == b"former"


def test_refused_rename_loses_no_changes(mount, other_mount, client, directory):
    (mount / "good").write_bytes(b"former")
    with open(mount / "temporary", "wb", 0) as file:
        file.write(b"new")
        with refuse_commits(client, directory), expect_errno(errno.EROFS):
            os.rename(mount / "temporary", mount / "good")
        assert (other_mount / "good").read_bytes() == b"former"
        os.rename(mount / "temporary", mount / "good")
        assert (other_mount / "good").read_bytes() == b"new"


@pytest.mark.parametrize("has_reader", [False, True])
def test_refused_changes_stay_until_the_last_close(mount, other_mount, client, directory,
                                                   has_reader):
    (mount / "file").write_bytes(b"old")
    with FileProcess() as writer, FileProcess() as reader:
        assert writer.run_call("open", str(mount / "file"), os.O_RDWR) is None
        assert writer.run_call("write", b"new") == 3
        with refuse_commits(client, directory):
            assert writer.run_call("fsync") == "EROFS"
            assert writer.run_call("pread", 9, 0) == b"new"
            if has_reader:
                assert reader.run_call("open", str(mount / "file"), os.O_RDONLY) is None
            assert writer.run_call("close") == "EROFS"
        if has_reader:
            assert reader.run_call("pread", 9, 0) == (mount / "file").read_bytes() == b"new"
            assert reader.run_call("close") is None
    assert (mount / "file").read_bytes() == (other_mount / "file").read_bytes() == b"old"


def write_in_place(path, data):
    with open(os.open(path, os.O_WRONLY), "wb") as file:
        file.write(data)


@pytest.mark.parametrize("change, name, expected_bytes", [
    (lambda path: os.utime(path, (1000, 1000)), "file", b"01234"),
    (lambda path: os.truncate(path, 3), "file", b"012"),
    (lambda path: os.rename(path, f"{path}.1"), "file.1", b"01234"),
    (lambda path: (os.truncate(path, 5), os.rename(path, f"{path}.1")), "file.1", b"01234"),
    (lambda path: write_in_place(path, b"P"), "file", b"P1234"),
    (lambda path: subprocess.run(["truncate", "-s", "3", path], check=True), "file", b"012"),
    (lambda path: subprocess.run(["touch", "-d", "@1000", path], check=True), "file", b"01234"),
], ids=["utime", "truncate", "rename", "rollback", "rewrite", "ftruncate", "touch"])
def test_refused_changes_that_only_a_reader_keeps_stop_no_later_call(
        mount, other_mount, client, directory, request, change, name, expected_bytes):
    path = mount / "file"
    path.write_bytes(b"01234")
    client.set_quota(directory, bytes=5)
    wait_until(lambda: client.get_quota(directory).is_exact, "the quota's usage")
    with open(path, "rb", 0):
        with expect_errno(errno.EDQUOT):
            write_in_place(path, b"x" * 100)
        change(path)
        assert (other_mount / name).read_bytes() == expected_bytes
    assert (mount / name).read_bytes() == expected_bytes
    has_old_time = client.lookup(f"{directory}/{name}").mtime_ns == 1000 * 10**9
    assert has_old_time == (request.node.callspec.id in ("utime", "touch"))


@pytest.mark.xfail(strict=True, raises=OSError, reason="SQLite opens its -wal file in the same way")
def test_refused_changes_that_only_a_reader_keeps_stop_no_updater(mount, client, directory):
    (mount / "file").write_bytes(b"01234")
    client.set_quota(directory, bytes=5)
    wait_until(lambda: client.get_quota(directory).is_exact, "the quota's usage")
    with open(mount / "file", "rb", 0):
        with expect_errno(errno.EDQUOT):
            write_in_place(mount / "file", b"x" * 100)
        with open(mount / "file", "r+b") as file:
            file.write(b"P")


def test_refused_commit_fails_only_the_descriptors_that_wrote(mount, client, directory):
    (mount / "file").write_bytes(b"former")
    with open(mount / "file", "rb", 0) as reader, \
            open(os.open(mount / "file", os.O_WRONLY), "wb", 0) as updater:
        writer = open(mount / "file", "w+b", 0)
        writer.write(b"lost changes")
        assert os.pread(reader.fileno(), 99, 0) == b"lost changes"
        with refuse_commits(client, directory):
            for call in (writer.close, lambda: os.truncate(mount / "file", 1)):
                with expect_errno(errno.EROFS):
                    call()
        wait_until(lambda: os.pread(reader.fileno(), 99, 0) == b"former", "the former bytes")
        updater.write(b"F")
        assert reader.read() == (mount / "file").read_bytes() == b"Former"


@pytest.mark.parametrize("fault", ["refusal", "full store"])
@pytest.mark.parametrize("is_inherited", [False, True])
def test_failed_close_reverts_no_mapping(mount, other_mount, client, directory, fault,
                                         is_inherited):
    (mount / "file").write_bytes(b"old old")
    with open(mount / "file", "r+b", 0) as file:
        other = os.dup(file.fileno()) if is_inherited else os.open(mount / "file", os.O_RDWR)
        address = map_file(file.fileno(), 7)
        ctypes.memmove(address, b"new", 3)
        with refuse_commits(client, directory) if fault == "refusal" else fill_store(mount):
            with expect_errno(errno.EROFS if fault == "refusal" else errno.ENOSPC):
                os.close(other)
        assert (mount / "file").read_bytes() == ctypes.string_at(address, 7) == b"new old"
        ctypes.memmove(address + 4, b"end", 3)
        LIBC.munmap(address, 7)
        with suppress(OSError):  # The kernel reports a failed page to each descriptor once.
            os.fsync(file.fileno())
        os.fsync(file.fileno())
        assert (other_mount / "file").read_bytes() == b"new end"


def test_evicted_page_of_a_failed_mapped_write_is_unreadable(mount):
    (mount / "file").write_bytes(b"old")
    with open(mount / "file", "rb", 0) as reader:
        with FileProcess() as writer:
            assert writer.run_call("open", str(mount / "file"), os.O_RDWR) is None
            with fill_store(mount):
                assert writer.run_call("write_mapping", b"new", 0) is None
                assert writer.run_call("fsync") == "ENOSPC"
            os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            with expect_errno(errno.EIO):
                reader.read()

        def has_published_bytes():
            with suppress(OSError):
                return os.pread(reader.fileno(), 9, 0) == b"old"

        wait_until(has_published_bytes, "the release of the writer")


def test_failed_close_keeps_the_writes_of_another_descriptor(mount, other_mount, client, directory):
    (mount / "file").write_bytes(b"old old")
    with open(mount / "file", "r+b", 0) as writer:
        other = os.open(mount / "file", os.O_RDWR)
        writer.write(b"new")
        with refuse_commits(client, directory), expect_errno(errno.EROFS):
            os.close(other)
        assert (mount / "file").read_bytes() == b"new old"
        writer.write(b" end")
    assert (other_mount / "file").read_bytes() == b"new end"


@pytest.mark.parametrize("call", ["close", "fsync"])
def test_idle_updater_inherits_refused_changes(mount, other_mount, client, directory, call):
    (mount / "file").write_bytes(b"old")
    with open(mount / "file", "r+b", 0) as updater:
        with FileProcess() as writer:
            assert writer.run_call("open", str(mount / "file"), os.O_RDWR) is None
            assert writer.run_call("write", b"new") == 3
            with refuse_commits(client, directory):
                assert writer.run_call(call) == "EROFS"
                writer.kill()
                assert updater.read() == b"new"
                assert (other_mount / "file").read_bytes() == b"old"
    assert (other_mount / "file").read_bytes() == b"new"


@pytest.mark.parametrize("call", ["checkpoint", "child"])
def test_refused_checkpoint_of_the_only_sqlite_connection(mount, other_mount, client, directory,
                                                          call):
    with closing(sqlite3.connect(mount / "data.db", isolation_level=None)) as connection:
        connection.executescript("""
            pragma journal_mode=wal; create table rows (value); insert into rows values (1);
            pragma synchronous=normal; insert into rows values (zeroblob(20000))""")
        with refuse_commits(client, directory):
            if call == "child":  # Its close of the inherited descriptors is refused.
                subprocess.run(["true"], check=True, timeout=60)
            else:
                with pytest.raises(sqlite3.OperationalError):
                    connection.execute("pragma wal_checkpoint")
        assert subprocess.run([sys.executable, "-c", f"""
import sqlite3
connection = sqlite3.connect({str(mount / "data.db")!r})
assert connection.execute("pragma integrity_check").fetchall() == [("ok",)]
connection.executescript("insert into rows values (3)")"""], timeout=120).returncode == 0
        connection.execute("insert into rows values (4)")
    with closing(sqlite3.connect(other_mount / "data.db")) as connection:
        assert connection.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert connection.execute("select count(*) from rows").fetchall() == [(4,)]


@pytest.mark.parametrize("event", ["refusal", "repair", "other host"])
def test_idle_sqlite_connection_destroys_no_later_commit(mount, other_mount, client, directory,
                                                         tmp_path, event):
    def insert_rows(host, count):
        subprocess.run([sys.executable, "-c", f"""
import sqlite3
connection = sqlite3.connect({str(host / "data.db")!r}, isolation_level=None)
for _ in range({count}):
    connection.execute("insert into rows values (zeroblob(3000))")"""], check=True, timeout=120)

    with closing(sqlite3.connect(mount / "data.db", isolation_level=None)) as connection:
        connection.executescript("create table rows (value); insert into rows values (1)")
        if event == "refusal":
            connection.execute("pragma journal_mode=memory")  # Only the database is published.
            connection.executescript("begin; insert into rows values (zeroblob(200000))")
            with refuse_commits(client, directory), pytest.raises(sqlite3.OperationalError):
                connection.commit()
            with suppress(sqlite3.OperationalError):
                connection.execute("pragma journal_mode=delete")
        elif event == "repair":
            data = (other_mount / "data.db").read_bytes()
            client.update(f"{directory}/data.db", locations=store_objects(tmp_path, data))
        else:
            insert_rows(other_mount, 1)
        insert_rows(mount, 5)
        if event == "other host":
            with pytest.raises(sqlite3.OperationalError):
                connection.execute("insert into rows values (2)")
        else:
            connection.execute("insert into rows values (2)")
    with closing(sqlite3.connect(mount / "data.db")) as connection:
        assert connection.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert connection.execute("select count(*) from rows").fetchall() == [(7,)]


@pytest.mark.parametrize("preparation", [
    "subprocess.run(['true'])", "os.waitpid(os.fork() or os._exit(0), 0)",
    "os.setgroups(range(10**9, 10**9 + 3000))",
    # The thread of an io_uring with IORING_SETUP_SQPOLL often closes the process's files.
    "ctypes.CDLL(None).syscall(425, 8, ctypes.create_string_buffer(bytes(8) + b'\\2', 120))"])
def test_killed_overwrite_is_not_published_by_another_task(mount, other_mount, preparation):
    if "setgroups" in preparation and os.geteuid() != 0:
        pytest.skip("needs root")
    for index in range(8):
        (mount / str(index)).write_bytes(b"former")
        assert subprocess.run([sys.executable, "-S", "-c", f"""
import ctypes, os, subprocess
file = open({str(mount / str(index))!r}, "wb", 0)
file.write(b"new")
{preparation}
os.kill(os.getpid(), 9)"""], timeout=120).returncode == -signal.SIGKILL
        for each in (mount, other_mount):
            assert (each / str(index)).read_bytes() == b"former"


def test_fsync_of_an_overwrite_publishes_for_a_child_and_fails_for_others(mount, other_mount):
    (mount / "file").write_bytes(b"former")
    with FileProcess() as writer:
        assert writer.run_call("open", str(mount / "file"), os.O_WRONLY | os.O_TRUNC) is None
        with open(mount / "file", "rb") as reader, expect_errno(errno.EIO):
            os.fsync(reader.fileno())
    assert (other_mount / "file").read_bytes() == b"former"
    with open(mount / "file", "wb", 0) as file:
        file.write(b"new")
        subprocess.run(["sync", mount / "file"], check=True, timeout=60)
        assert (other_mount / "file").read_bytes() == b"new"


def test_killed_job_keeps_its_redirected_output(mount, other_mount):
    (mount / "log").write_bytes(b"former")
    subprocess.run(["sh", "-c", "sh -c 'echo new; kill -9 $$' > log"], cwd=mount, timeout=120)
    assert (other_mount / "log").read_bytes() == b"new\n"


def test_kill_keeps_a_truncation_by_descriptor(mount, other_mount):
    (mount / "journal").write_bytes(b"former")
    with FileProcess() as process:
        assert [process.run_call(*call) for call in [
            ("open", str(mount / "journal"), os.O_RDWR), ("ftruncate", 0), ("write", b"new")]] == [
                None, None, 3]
    assert (other_mount / "journal").read_bytes() == b"new"


def test_killed_overwrite_keeps_the_earlier_writes_of_another_process(mount, other_mount):
    with open(mount / "log", "ab", 0) as logger:
        logger.write(b"one ")
        with FileProcess() as process:
            assert process.run_call("open", str(mount / "log"), os.O_WRONLY | os.O_TRUNC) is None
        assert (mount / "log").read_bytes() == b"one "
        logger.write(b"two")
    assert (other_mount / "log").read_bytes() == b"one two"


@pytest.mark.xfail(strict=True, reason="the kernel does not pass syncfs on to a FUSE mount")
def test_syncfs_publishes_open_files(mount, other_mount):
    with open(mount / "file", "wb", 0) as file:
        file.write(b"data")
        assert LIBC.syncfs(file.fileno()) == 0
        assert (other_mount / "file").read_bytes() == b"data"


@pytest.mark.xfail(strict=True, reason="only /proc tells a kill from a close")
def test_killed_overwrite_outside_the_pid_namespace_of_the_mount(create_mount, other_mount):
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("needs process namespaces")
    mount = create_mount(command_prefix=prefix)
    (mount / "file").write_bytes(b"former")
    with FileProcess() as process:
        process.run_call("open", str(mount / "file"), os.O_WRONLY | os.O_TRUNC)
    data = (other_mount / "file").read_bytes()
    mount.kill()
    assert data == b"former"


def test_unmount_stores_the_writes_of_mappings(mount, other_mount):
    names = [str(index) for index in range(400)]
    subprocess.run([sys.executable, "-c", f"""
import ctypes, os
from file_process import map_file
addresses = []
for name in {names}:
    descriptor = os.open({str(mount.path)!r} + "/" + name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 3)
    addresses.append(map_file(descriptor, 3))
    os.close(descriptor)
for address in addresses:
    ctypes.memmove(address, b"new", 3)"""], check=True, timeout=300,
                   cwd=os.path.dirname(sys.modules["file_process"].__file__))
    subprocess.run(["fusermount3", "-u", mount.path], check=True, timeout=60)
    wait_until(lambda: [(other_mount / name).read_bytes() for name in names] == [b"new"] * 400,
               "the publications")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel does not wait for it")
def test_unmount_waits_for_the_publication_of_a_mapping(cluster, mount, other_mount):
    (mount / "file").write_bytes(b"old")
    with open(mount / "file", "r+b") as file:
        address = map_file(file.fileno(), 3)
    with pause_nodes(cluster):
        ctypes.memmove(address, b"new", 3)
        LIBC.munmap(address, 3)
        command = subprocess.Popen(["fusermount3", "-u", mount.path])
        with suppress(subprocess.TimeoutExpired):
            command.wait(timeout=10)
        has_succeeded = command.returncode == 0
    command.wait(timeout=60)
    wait_until(lambda: (other_mount / "file").read_bytes() == b"new", "the publication")
    assert not has_succeeded


def test_terminated_mount_stores_appends(mount, other_mount):
    file = open(mount / "log", "ab", 0)
    file.write(b"line")
    os.kill(mount.get_pid(), signal.SIGTERM)
    assert mount.process.wait(timeout=60) == 0
    with expect_errno(errno.ENOTCONN):
        file.close()
    assert (other_mount / "log").read_bytes() == b"line"


def test_next_fsync_reports_a_failure_after_munmap(mount, client, directory):
    (mount / "file").write_bytes(b"old")
    with open(mount / "file", "r+b") as file:
        address = map_file(file.fileno(), 3)
    ctypes.memmove(address, b"new", 3)
    with refuse_commits(client, directory):
        LIBC.munmap(address, 3)
        wait_until(lambda: "cannot store" in mount.log_path.read_text(), "the publication")
    with open(mount / "file", "rb") as file:
        with expect_errno(errno.EROFS):
            os.fsync(file.fileno())
        os.fsync(file.fileno())
        assert file.read() == b"old"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="has its numbers of system calls")
def test_asynchronous_write_with_o_dsync_is_published(mount, other_mount):
    io_setup, io_destroy, io_getevents, io_submit = 206, 207, 208, 209
    (mount / "file").write_bytes(bytes(4096))
    buffer = mmap.mmap(-1, 4096)
    buffer[:] = b"n" * 4096
    context, event, one = ctypes.c_ulong(), ctypes.create_string_buffer(32), ctypes.c_long(1)
    if LIBC.syscall(io_setup, 1, ctypes.byref(context)) != 0:
        pytest.skip("needs Linux AIO")
    with open(os.open(mount / "file", os.O_WRONLY | os.O_DIRECT | os.O_DSYNC), "wb") as file:
        control_block = ctypes.create_string_buffer(struct.pack(
            "16xHxxIQQ24x", 1, file.fileno(), ctypes.addressof(ctypes.c_char.from_buffer(buffer)),
            len(buffer)))
        assert LIBC.syscall(io_submit, context, one,
                            ctypes.byref(ctypes.pointer(control_block))) == 1
        assert LIBC.syscall(io_getevents, context, one, one, event, None) == 1
        LIBC.syscall(io_destroy, context)
        assert (other_mount / "file").read_bytes() == buffer[:]


@pytest.mark.parametrize("repaired_parts", [[b"former"], [b"for", b"mer"], [b"former and more"]])
@pytest.mark.parametrize("is_looked_up", [False, True])
def test_sequential_writer_follows_a_repair(mount, other_mount, client, directory, tmp_path,
                                            repaired_parts, is_looked_up):
    with open(mount / "file", "wb", 0) as file:
        file.write(b"former")
        os.fsync(file.fileno())
        file.write(b" new")
        lost = client.lookup(f"{directory}/file").locations
        client.update(f"{directory}/file", locations=store_objects(tmp_path, *repaired_parts),
                      layout=ridgeway.Layout("concatenation"))
        delete_objects(tmp_path, lost)
        if is_looked_up:
            assert (mount / "file").read_bytes() == b"former new"
    assert (other_mount / "file").read_bytes() == b"former new"
    assert not [path for path in list_objects(tmp_path) if ".staging" in path.parts]


@pytest.mark.parametrize("layout", [ridgeway.Layout("concatenation"), None])
def test_short_object_shifts_no_bytes(mount, client, directory, tmp_path, layout):
    parts = [b"a" * 65536, b"b" * (1 << 20), b"c" * (1 << 20)]
    client.create(f"{directory}/file", size=3 << 20, locations=store_objects(tmp_path, *parts),
                  layout=layout)
    with open(mount / "file", "rb", 0) as file:
        assert os.pread(file.fileno(), 2, 0) == b"aa"
        with expect_errno(errno.EIO):
            os.pread(file.fileno(), 2, 1 << 19)


def test_append_with_the_layout_copies_adds_only_its_bytes(create_mount, tmp_path):
    mount = create_mount("--layout", "copies")
    (mount / "log").write_bytes(bytes(100_000))
    append_bytes(mount / "log", b"line")
    assert sum(path.stat().st_size for path in list_objects(tmp_path)) == 100_004


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_failed_ftruncate_of_a_set_user_id_file_changes_nothing(create_mount, client, directory):
    path = create_mount("--allow-other") / "program"
    path.write_bytes(b"contents")
    os.chown(path, 65534, 65534)
    path.chmod(0o4755)
    with open(path, "r+b", 0) as file, refuse_commits(client, directory):
        result = subprocess.run(
            [sys.executable, "-c", "import os; os.setuid(65534); os.ftruncate(0, 2)"], stdin=file,
            capture_output=True, text=True)
    assert "Read-only file system" in result.stderr
    assert path.read_bytes() == b"contents"


@pytest.mark.parametrize("changes_owner", [False, True])
def test_read_succeeds_after_an_append_that_follows_a_refused_one(mount, client, directory,
                                                                  changes_owner):
    path = mount / "log"
    path.write_bytes(b"first ")
    with open(path, "rb", 0) as reader, open(path, "ab", 0) as appender:
        refused = open(path, "ab", 0)
        refused.write(b"refused " * 10)
        with refuse_commits(client, directory), expect_errno(errno.EROFS):
            os.fsync(refused.fileno())
        appender.write(b"last")
        # It waits until the append's page is invalidated. That page would prevent a read-ahead,
        # and the kernel repeats no other read.
        with expect_errno(errno.EROFS):
            refused.close()
        if changes_owner:
            os.fchown(appender.fileno(), -1, os.getegid())
        assert os.pread(reader.fileno(), 20, 0) == b"first last"


def test_read_that_the_kernel_does_not_repeat_succeeds_after_a_refused_append(mount, client,
                                                                              directory):
    """An append leaves a partial page until its invalidation, which prevents a read-ahead."""
    for index in range(8):
        path = mount / str(index)
        path.write_bytes(b"first ")
        with open(path, "rb", 0) as reader, open(path, "ab", 0) as appender:
            refused = open(path, "ab", 0)
            refused.write(b"refused " * 10)
            with refuse_commits(client, directory), expect_errno(errno.EROFS):
                refused.close()
            appender.write(b"last")
            assert os.pread(reader.fileno(), 20, 0) == b"first last"


def test_write_to_a_stored_file_creates_no_store(create_mount, mount, tmp_path):
    (mount / "file").write_bytes(b"former")
    late_mount = create_mount(store=tmp_path / "nfs/objects")
    for name in ("file", "new"):
        with expect_errno(errno.EIO):
            (late_mount / name).write_bytes(b"lost")
    assert not (tmp_path / "nfs").exists()
    (tmp_path / "nfs").symlink_to(tmp_path)
    append_bytes(late_mount / "file", b" and new")
    assert (mount / "file").read_bytes() == b"former and new"


def test_store_that_has_vanished_is_not_created_again(mount, tmp_path):
    (mount / "first").write_bytes(b"data")
    os.rename(tmp_path / "objects", tmp_path / "unmounted")
    with expect_errno(errno.EIO):
        (mount / "second").write_bytes(b"lost")
    assert not (tmp_path / "objects").exists()


@pytest.mark.xfail(strict=True, reason="it looks like the first use of a store")
def test_new_file_creates_no_second_store(create_mount, mount, tmp_path):
    (mount / "file").write_bytes(b"former")
    with suppress(OSError):
        (create_mount(store=tmp_path / "nfs/objects") / "new").write_bytes(b"lost")
    assert not (tmp_path / "nfs").exists()


@pytest.mark.parametrize("mount_point", ["nfs", "nfs/0"])
@pytest.mark.parametrize("command", ["echo lost > file", "echo lost >> file", "truncate -s 0 file"])
def test_empty_mount_point_without_a_line_in_fstab_takes_no_overwrite(create_mount, mount, tmp_path,
                                                                      mount_point, command):
    (mount / "file").write_bytes(b"former")
    (tmp_path / mount_point).mkdir(parents=True)
    late_mount = create_mount(store=tmp_path / "nfs")
    result = subprocess.run(["bash", "-c", command], cwd=late_mount, capture_output=True, text=True)
    assert "Input/output error" in result.stderr
    assert os.listdir(tmp_path / mount_point) == []
    assert (mount / "file").read_bytes() == b"former"


@pytest.mark.parametrize("mount_point", ["objects", "objects/0"])
def test_mount_point_that_has_become_empty_takes_no_new_file(mount, tmp_path, mount_point):
    (mount / "first").write_bytes(b"data")
    os.rename(tmp_path / mount_point, tmp_path / "unmounted")
    (tmp_path / mount_point).mkdir()
    with expect_errno(errno.EIO):
        (mount / "second").write_bytes(b"lost")
    assert os.listdir(tmp_path / mount_point) == []


def test_new_server_and_declared_store_take_overwrites(create_mount, mount, tmp_path):
    (mount / "file").write_bytes(b"former")
    (create_mount("--server", 1) / "file").write_bytes(b"second")
    assert (mount / "file").read_bytes() == b"second"
    (tmp_path / "other/0/.staging").mkdir(parents=True)
    (create_mount(store=tmp_path / "other") / "file").write_bytes(b"third")
    assert (create_mount(store=tmp_path / "other") / "file").read_bytes() == b"third"
