"""A call sees the current entry, also if it starts at a descriptor or conflicts with others."""

import errno
import fcntl
import os
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext

import pytest

from local_cluster import wait_until
from mounts import append_bytes, client, create_mount, expect_errno, mount, other_mount

__all__ = ["client", "create_mount", "mount", "other_mount"]  # Fixtures.

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def repeat_in_threads(*functions):
    is_done = threading.Event()

    def repeat(function):
        while not is_done.is_set():
            function()

    with ThreadPoolExecutor(len(functions)) as pool, ExitStack() as stack:
        stack.callback(is_done.set)
        tasks = [pool.submit(repeat, function) for function in functions]
        yield
    assert [task.result() for task in tasks] == [None] * len(functions)


def read_in_process(descriptor):
    """As through a bind mount, the kernel makes no lookup."""
    return subprocess.run(["cat", f"/proc/{os.getpid()}/fd/{descriptor}"], timeout=60,
                          capture_output=True).stdout


def test_open_without_a_lookup_reads_the_current_version(mount, other_mount):
    (mount / "file").write_bytes(b"old")
    with open_descriptor(mount / "file", os.O_PATH) as descriptor:
        for data in (b"longer", b"LONGER", b"s"):
            (other_mount / "file").write_bytes(data)
            if data == b"LONGER":
                os.stat(mount / "file")  # This gives the name another inode.
            assert read_in_process(descriptor) == data
        with open(mount / "file", "ab", 0) as file:
            file.write(b"unpublished")
            assert read_in_process(descriptor) == b"sunpublished"
        (other_mount / "file").write_bytes(b"last")
        wait_until(lambda: os.fstat(descriptor).st_size == 4, "the new size")


@needs_root
def test_reopened_descriptor_obeys_the_current_mode(create_mount, other_mount):
    mount = create_mount("--allow-other")
    (other_mount / "file").write_bytes(b"public")
    (other_mount / "file").chmod(0o666)
    with open(mount / "file", "rb") as reader:
        (other_mount / "file").chmod(0o600)
        (other_mount / "file").write_bytes(b"private")
        result = subprocess.run(["sh", "-c", "echo text >> /proc/self/fd/0"], stdin=reader, cwd="/",
                                user=1000, group=1000, capture_output=True, text=True, timeout=60)
        assert "Permission denied" in result.stderr
        assert reader.read() == b"public"
    assert (other_mount / "file").read_bytes() == b"private"


@needs_root
def test_truncating_open_clears_the_set_id_bits(create_mount):
    mount = create_mount("--allow-other")
    (mount / "file").write_bytes(b"program")
    (mount / "file").chmod(0o6777)
    with open_descriptor(mount / "file", os.O_PATH) as descriptor:
        subprocess.run(["sh", "-c", ": > /proc/self/fd/0"], stdin=descriptor, cwd="/", user=1000,
                       group=1000, check=True, timeout=60)
    result = os.stat(mount / "file")
    assert (stat.S_IMODE(result.st_mode), result.st_size) == (0o777, 0)


def test_mount_shows_its_own_appends_after_those_of_another_host(mount, other_mount):
    with open(mount / "log", "ab", 0) as logger, open(mount / "log", "rb", 0) as follower:
        append_bytes(other_mount / "log", b"a")
        for part, expected in [(b"b", b"ab"), (b"c", b"abc")]:
            logger.write(part)
            assert (mount / "log").read_bytes() == expected
            assert follower.read() == part


def test_truncating_open_beside_an_appender_leaves_whole_lines(mount):
    for index in range(20):
        with open(mount / str(index), "ab", 0) as logger:
            numbers = []

            def append_line():
                numbers.append(len(numbers))
                logger.write(b"%09d\n" % numbers[-1])

            with repeat_in_threads(append_line):
                wait_until(lambda: len(numbers) > 10, "the first lines")
                open(mount / str(index), "wb").close()
        data = (mount / str(index)).read_bytes()
        assert len(data) < 10 * (len(numbers) - 9)
        first_number = len(numbers) - len(data) // 10
        assert data == b"".join(b"%09d\n" % number for number in numbers[first_number:])


def test_calls_by_path_outlast_the_appends_of_other_hosts(create_mount, mount):
    (mount / "log").touch()
    paths = [create_mount() / "log" for _ in range(2)]
    with repeat_in_threads(*[lambda path=path: append_bytes(path, b"line") for path in paths]):
        for index in range(60):
            os.chmod(mount / "log", 0o600 + index)
            os.setxattr(mount / "log", "user.index", b"%d" % index)
            os.truncate(mount / "log", 1)
            assert stat.S_IMODE(os.stat(mount / "log").st_mode) == 0o600 + index


def test_descriptor_changes_the_metadata_and_keeps_its_version(mount, other_mount):
    (mount / "file").write_bytes(b"old")
    with open(mount / "file", "rb") as file:
        (other_mount / "file").write_bytes(b"newer")
        os.fchmod(file.fileno(), 0o600)
        assert (file.read(), os.fstat(file.fileno()).st_mode) == (b"old", stat.S_IFREG | 0o600)
    assert os.stat(other_mount / "file").st_mode == stat.S_IFREG | 0o600


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_WRONLY])
def test_creating_open_succeeds_while_another_host_creates_and_removes(mount, other_mount, flags):
    def create_and_remove(path):
        for _ in range(400):
            os.close(os.open(path, os.O_CREAT | flags))
            path.unlink(missing_ok=True)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(create_and_remove, [mount / "flag", other_mount / "flag"]))


@pytest.mark.parametrize("call", [
    lambda descriptor: os.unlink("file", dir_fd=descriptor),
    lambda descriptor: os.rename("file", "other", src_dir_fd=descriptor, dst_dir_fd=descriptor),
    lambda descriptor: os.mkdir("other", dir_fd=descriptor),
    lambda descriptor: os.open("file", os.O_WRONLY | os.O_TRUNC, dir_fd=descriptor),
    lambda descriptor: os.chmod("file", 0, dir_fd=descriptor),
    lambda descriptor: os.truncate(f"/proc/self/fd/{descriptor}/file", 0),
    lambda descriptor: os.listdir(f"/proc/self/fd/{descriptor}")],
    ids=["unlink", "rename", "mkdir", "open", "chmod", "truncate", "listdir"])
@pytest.mark.parametrize("flags, ttl_s", [(os.O_PATH, 600), (os.O_RDONLY, 0)])
def test_descriptor_does_not_reach_the_replacement_of_its_directory(
        create_mount, client, directory, call, flags, ttl_s):
    mount = create_mount("--directory-ttl", ttl_s)
    (mount / "run").mkdir()
    with open_descriptor(mount / "run", flags) as descriptor:
        client.rename(f"{directory}/run", f"{directory}/former")
        client.mkdir(f"{directory}/run")
        entry = client.create(f"{directory}/run/file", size=1)
        with expect_errno(errno.ESTALE):
            call(descriptor)
    assert os.listdir(mount / "run") == ["file"]
    assert client.lookup(f"{directory}/run/file") == entry


@pytest.mark.xfail(strict=True, reason="a lookup does not say where its call has started")
def test_working_directory_does_not_read_its_replacement(create_mount, client, directory):
    mount = create_mount("--directory-ttl", 600)
    (mount / "run").mkdir()
    with open_descriptor(mount / "run", os.O_PATH) as descriptor:  # The mount sees no `open`.
        client.rename(f"{directory}/run", f"{directory}/former")
        client.mkdir(f"{directory}/run")
        client.create(f"{directory}/run/file")
        assert not os.access("file", os.F_OK, dir_fd=descriptor)


def test_create_of_a_series_does_not_reach_the_replacement_of_its_directory(create_mount, client,
                                                                            directory):
    mount = create_mount("--directory-ttl", 600)
    (mount / "run").mkdir()
    with open_descriptor(mount / "run", os.O_PATH) as descriptor:
        os.mkdir("first", dir_fd=descriptor)
        assert not os.access("second", os.F_OK, dir_fd=descriptor)
        client.rename(f"{directory}/run", f"{directory}/former")
        client.mkdir(f"{directory}/run")
        with expect_errno(errno.ESTALE):
            os.mkdir("second", dir_fd=descriptor)
    assert not list(client.list(f"{directory}/run"))


def test_descriptor_works_again_once_its_tree_is_back(mount, client, directory):
    (mount / "job/run").mkdir(parents=True)
    (mount / "job/run/file").touch()
    with open_descriptor(mount / "job/run", os.O_RDONLY) as descriptor:
        client.rename(f"{directory}/job", f"{directory}/moved")
        for path in (mount / "job", f"/proc/self/fd/{descriptor}"):
            with expect_errno(errno.ESTALE, errno.ENOENT):
                os.mkdir(f"{path}/new")
        client.rename(f"{directory}/moved", f"{directory}/job")
        os.unlink("file", dir_fd=descriptor)
        assert os.listdir(descriptor) == []


@pytest.mark.parametrize("is_written", [False, True])
def test_open_file_is_found_below_a_new_directory(create_mount, other_mount, is_written):
    mount = create_mount("--directory-ttl", 0)
    (mount / "job").mkdir()
    (mount / "job/file").write_bytes(b"old")
    with open(mount / "job/file", "r+b", 0) as first:
        os.rename(other_mount / "job", other_mount / "former")
        os.mkdir(other_mount / "job")
        os.rename(other_mount / "former/file", other_mount / "job/file")
        if is_written:
            append_bytes(other_mount / "job/file", b"er")
        with open(mount / "job/file", "r+b", 0) as second:
            second.write(b"N")
            assert first.read() == (b"old" if is_written else b"Nld")
        with expect_errno(errno.ESTALE) if is_written else nullcontext():
            fcntl.lockf(first, fcntl.LOCK_EX, 1)


@pytest.mark.parametrize("backup_name", ["moved", "moved-again"])
def test_write_to_a_cached_name_spares_the_renamed_file(create_mount, other_mount, backup_name):
    mount = create_mount("--file-ttl", 600)
    (other_mount / "file").write_bytes(b"first")
    with open(mount / "file", "rb") as reader:
        os.rename(other_mount / "file", other_mount / "moved")
        (other_mount / "file").write_bytes(b"second")
        os.stat(mount / "moved")
        os.rename(mount / "moved", mount / backup_name)
        (mount / "file").write_bytes(b"third")
        assert {name: (other_mount / name).read_bytes() for name in os.listdir(other_mount)} == {
            backup_name: b"first", "file": b"third"}
        assert reader.read() == b"first"


def test_close_keeps_the_time_that_fstat_took_from_a_lookup(mount):
    with open(mount / "file", "wb", 0) as file:
        started_at = time.monotonic()
        file.write(b"data")
        os.stat(mount / "file")
        reported_ns = os.fstat(file.fileno()).st_mtime_ns
    is_late = time.monotonic() - started_at >= 1  # The manual's limit.
    assert is_late or os.stat(mount / "file").st_mtime_ns == reported_ns


def test_call_by_path_reaches_the_replacement_of_a_directory(create_mount, client, directory):
    mount = create_mount("--directory-ttl", 600)
    (mount / "run").mkdir()
    for name, call in [("a", os.mkdir), ("b", lambda path: path.write_bytes(b"data")),
                       ("c", lambda path: client.create(f"{directory}/run/c"))]:
        client.remove_tree(f"{directory}/run")
        client.mkdir(f"{directory}/run")
        call(mount / "run" / name)
        assert os.listdir(mount / "run") == [name]


def test_publication_has_its_own_time_unless_one_was_set(mount, other_mount):
    with open(mount / "late", "wb", 0) as late, open(mount / "dated", "wb", 0) as dated:
        late.write(b"data")
        dated.write(b"data")
        os.utime(dated.fileno(), ns=(7, 7))
        backup_time_ns = time.time_ns()
    assert os.stat(other_mount / "late").st_mtime_ns > backup_time_ns
    assert os.stat(other_mount / "dated").st_mtime_ns == 7


def test_close_keeps_the_time_that_fstat_has_just_reported(mount, other_mount):
    """git takes a file with another time for modified."""
    def write_and_compare_times():
        with open(mount / "file", "wb", 0) as file:
            file.write(b"data")
            reported_ns = os.fstat(file.fileno()).st_mtime_ns
        is_prompt = time.time_ns() - reported_ns < 10**9
        assert not is_prompt or os.stat(other_mount / "file").st_mtime_ns == reported_ns
        return is_prompt

    wait_until(write_and_compare_times, "a close within a second of its write")


def test_overwritten_file_takes_all_user_attributes(mount):
    for data in (b"old", b"new"):
        (mount / "file").write_bytes(data)
    for index in range(64):
        os.setxattr(mount / "file", f"user.{index:02}", bytes(14))
    assert len(os.listxattr(mount / "file")) == 64


@pytest.mark.parametrize("command", ["mv candidate model", "cp -p candidate model",
                                     "cp candidate model && touch -r candidate model"])
def test_replacement_by_an_old_file_advances_the_change_time(mount, other_mount, command):
    (mount / "model").write_bytes(b"old")
    (mount / "candidate").write_bytes(b"new")
    os.utime(mount / "candidate", (1000, 1000))
    backup_time_ns = time.time_ns()
    subprocess.run(command, shell=True, cwd=mount, check=True, timeout=120)
    for host in (mount, other_mount):
        attributes = os.stat(host / "model")
        assert attributes.st_mtime == 1000 and attributes.st_ctime_ns > backup_time_ns
        assert not os.listxattr(host / "model")


def test_old_copy_stores_a_change_time_only_in_an_existing_file(mount, other_mount):
    (mount / "model").touch()
    (mount / "candidate").write_bytes(b"new")
    os.utime(mount / "candidate", (1000, 1000))
    backup_time_ns = time.time_ns()
    for name in ("model", "copy"):
        subprocess.run(["cp", "-p", "candidate", name], cwd=mount, check=True, timeout=120)
    assert os.stat(other_mount / "model").st_ctime_ns > backup_time_ns
    assert os.stat(other_mount / "copy").st_ctime == 1000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these store no change time")
@pytest.mark.parametrize("command", ["echo new >> model && touch -d @1000 model",
                                     "mv -T link model"])
def test_backdated_append_or_link_advances_the_change_time(mount, other_mount, command):
    (mount / "model").write_bytes(b"old")
    (mount / "link").symlink_to("target")
    backup_time_ns = time.time_ns()
    subprocess.run(command, shell=True, cwd=mount, check=True, timeout=120)
    assert os.lstat(other_mount / "model").st_ctime_ns > backup_time_ns


@pytest.mark.xfail(strict=True, reason="only a replacement stores a change time")
def test_rename_advances_the_change_time(mount, other_mount):
    (mount / "candidate").touch()
    backup_time_ns = time.time_ns()
    os.rename(mount / "candidate", mount / "model")
    assert os.stat(other_mount / "model").st_ctime_ns > backup_time_ns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`fstat` has reported that time")
def test_close_after_fstat_advances_the_change_time(mount, other_mount):
    for index in range(10):  # An attempt that takes over a second gets a new time.
        with open(mount / str(index), "wb", 0) as file:
            file.write(b"data")
            os.fstat(file.fileno())
            backup_time_ns = time.time_ns()
        assert os.stat(other_mount / str(index)).st_ctime_ns > backup_time_ns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a recent file stores no change time")
def test_replacement_by_a_recent_file_advances_the_change_time(mount, other_mount):
    for _ in range(10):  # An attempt that takes over a second gets a new time.
        (mount / "model").touch()
        (mount / "candidate").touch()
        backup_time_ns = time.time_ns()
        os.rename(mount / "candidate", mount / "model")
        assert os.stat(other_mount / "model").st_ctime_ns > backup_time_ns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `close` and `fsync` publish")
def test_other_host_reads_the_holder_of_an_open_lock_file(mount, other_mount):
    """filelock's SoftFileLock breaks a lock whose file has been empty for 2 s."""
    with open(mount / "lock", "xb", 0) as file:
        file.write(b"holder")
        time.sleep(2)
        assert (other_mount / "lock").read_bytes() == b"holder"


def test_current_time_of_a_file_with_unpublished_bytes_is_stored(mount, other_mount):
    with open(mount / "lock", "xb", 0) as file:
        file.write(b"holder")
        former_time_ns = os.stat(other_mount / "lock").st_mtime_ns
        os.utime(mount / "lock")
        attributes = os.stat(other_mount / "lock")
        assert (attributes.st_mtime_ns > former_time_ns, attributes.st_size) == (True, 0)
    assert (other_mount / "lock").read_bytes() == b"holder"
    assert os.stat(other_mount / "lock").st_mtime_ns >= attributes.st_mtime_ns


def test_publication_after_touch_has_a_later_time(mount, other_mount):
    (mount / "state").write_bytes(b"step=1")
    with open(mount / "state", "r+b", 0) as file:
        file.write(b"step=2")
        os.utime(mount / "state")
        former_time_ns = os.stat(other_mount / "state").st_mtime_ns
        assert (other_mount / "state").read_bytes() == b"step=1"
        os.fstat(file.fileno())
    assert os.stat(other_mount / "state").st_mtime_ns > former_time_ns


@pytest.mark.xfail(strict=True, reason="the kernel answers from the mode alone")
def test_access_reports_a_seal(mount, client, directory):
    client.mkdir(f"{directory}/sealed")
    client.seal_tree(f"{directory}/sealed")
    assert not os.access(mount / "sealed", os.W_OK)


@pytest.mark.parametrize("own_bytes", [b"", b"own"])
def test_ftruncate_to_the_size_of_a_former_version_fails(mount, other_mount, own_bytes):
    (mount / "log").write_bytes(b"head")
    with expect_errno(errno.ESTALE), open(mount / "log", "ab", 0) as file:
        file.write(own_bytes)
        append_bytes(other_mount / "log", b" rows")
        file.truncate(4 + len(own_bytes))
    assert (other_mount / "log").read_bytes() == b"head rows"


@pytest.mark.parametrize("data", [b"", b"head"])
def test_truncate_to_the_cached_size_takes_effect(create_mount, other_mount, data):
    path = create_mount("--file-ttl", 600) / "log"
    (other_mount / "log").write_bytes(data)
    assert path.stat().st_size == len(data)
    append_bytes(other_mount / "log", b" rows")
    os.truncate(path, len(data))
    assert (other_mount / "log").read_bytes() == path.read_bytes() == data


def test_cached_file_shows_its_own_chmod_after_another_hosts_write(create_mount, other_mount):
    path = create_mount("--file-ttl", 600) / "file"
    (other_mount / "file").write_bytes(b"first")
    assert path.read_bytes() == b"first"
    (other_mount / "file").write_bytes(b"second")
    path.chmod(0o600)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert path.read_bytes() == b"second"
