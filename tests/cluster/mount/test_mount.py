"""The system calls of a mount, and what other clients see of them."""

import errno
import fcntl
import mmap
import os
import re
import resource
import shutil
import signal
import stat
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest

import ridgeway.fsspec
from documentation import Page
from expected_failure import convert_setup_assertions
from file_process import FileProcess
from local_cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, get_program_path, wait_until
from mounts import (client, create_mount, delete_objects, expect_errno, is_mounted, list_objects,
                    mount, other_mount, require_fuse, store_objects, unmount)
from node_pause import pause_nodes
from ridgeway.object_store import FsspecObjectStore
from ridgeway.staging import free_abandoned_objects

__all__ = ["client", "create_mount", "mount", "other_mount"]  # Fixtures.


@pytest.mark.parametrize("template", ["objects", "{server:02}/x{group:x}/{object:016x}.bin"])
def test_mount_and_fsspec_read_each_others_files(cluster, create_mount, directory, tmp_path,
                                                 template):
    mount = create_mount(store=f"file://{tmp_path}/{template}")
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                    object_store=tmp_path / template)
    expected = os.urandom(3_000_000)
    file_system.pipe(f"{directory}/file", expected)
    for index in range(20):
        assert (mount / "file").read_bytes() == expected
        with (open(mount / "file", "ab") if index % 3 else
              file_system.open(f"{directory}/file", "ab")) as file:
            file.write(b"%d" % index)
        expected += b"%d" % index
        assert file_system.cat(f"{directory}/file") == expected


def test_mount_without_a_store_shows_names_and_attributes(create_mount, client, directory):
    client.create(f"{directory}/file", size=5, locations=[(1, 2)], mtime_ns=-7, mode=0o640, uid=7)
    mount = create_mount(store=None)
    result = os.stat(mount / "file")
    assert (result.st_size, result.st_mtime_ns, result.st_mode, result.st_uid) == (
        5, -7, stat.S_IFREG | 0o640, 7)
    assert os.listdir(mount) == ["file"]
    with expect_errno(errno.EROFS):
        os.unlink(mount / "file")
    with expect_errno(errno.EOPNOTSUPP, errno.EACCES):
        open(mount / "file")


def test_read_only_mount_reads_and_refuses_changes(mount, create_mount):
    (mount / "file").write_bytes(b"old")
    reader = create_mount("--read-only")
    assert (reader / "file").read_bytes() == b"old"
    with expect_errno(errno.EROFS):
        (reader / "file").write_bytes(b"new")


def test_stat_sees_each_change_at_once(mount, client, directory):
    for size in range(50):
        assert not os.path.exists(mount / "file")
        client.create(f"{directory}/file", size=size)
        assert os.stat(mount / "file").st_size == size
        client.update(f"{directory}/file", size=size + 1)
        assert os.stat(mount / "file").st_size == size + 1
        client.update(f"{directory}/file", mode=size)
        assert stat.S_IMODE(os.stat(mount / "file").st_mode) == size
        client.delete(f"{directory}/file")


def test_other_hosts_see_writes_at_fsync_and_readers_keep_their_version(mount, other_mount):
    (mount / "file").write_bytes(b"old")
    with open(other_mount / "file", "rb") as reader, open(mount / "file", "wb", 0) as writer:
        writer.write(b"newer")
        assert (mount / "file").read_bytes() == b"newer"
        assert os.stat(other_mount / "file").st_size == 3
        os.fsync(writer.fileno())
        assert (other_mount / "file").read_bytes() == b"newer"
        assert (reader.read(), os.fstat(reader.fileno()).st_size) == (b"old", 3)


def test_one_of_many_exclusive_creates_succeeds(mount, other_mount):
    def create_file(path):
        try:
            open(path, "x").close()
        except FileExistsError:
            return 0
        return 1

    with ThreadPoolExecutor(4) as pool:
        for index in range(50):
            paths = [mount / str(index), other_mount / str(index)] * 2
            assert sum(pool.map(create_file, paths)) == 1


def test_concurrent_appends_of_two_hosts_lose_nothing(mount, other_mount):
    def append_lines(writer_index):
        for index in range(30):
            with open((mount, other_mount)[writer_index % 2] / "log", "a") as file:
                file.write(f"{writer_index} {index}\n")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append_lines, range(4)))
    lines = [line.split() for line in (mount / "log").read_text().splitlines()]
    for writer_index in "0123":
        assert [int(index) for name, index in lines if name == writer_index] == list(range(30))


def test_loser_of_two_overwrites_gets_an_error_and_leaves_no_object(mount, other_mount, tmp_path):
    (mount / "file").touch()
    loser = open(mount / "file", "wb")
    loser.write(b"loser")
    (other_mount / "file").write_bytes(b"winner")
    with expect_errno(errno.ESTALE):
        loser.close()
    assert (mount / "file").read_bytes() == b"winner"
    assert [path.read_bytes() for path in list_objects(tmp_path)] == [b"winner"]


def test_close_reports_a_full_quota(mount, client, directory):
    (mount / "file").write_bytes(b"old")
    client.set_quota(directory, bytes=3)
    wait_until(lambda: client.get_quota(directory).is_exact, "the quota's usage")
    with expect_errno(errno.EDQUOT):
        (mount / "file").write_bytes(bytes(1000))
    assert (mount / "file").read_bytes() == b"old"


def test_write_reports_a_full_store_and_keeps_the_earlier_bytes(mount, other_mount):
    (mount / "file").write_bytes(b"old")
    resource.prlimit(mount.get_pid(), resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    with open(mount / "file", "ab", 0) as file:
        file.write(b"new")
        with expect_errno(errno.ENOSPC):
            for _ in range(2):  # The first write may be short.
                file.write(bytes(1 << 20))
        with expect_errno(errno.ENOSPC):
            file.truncate(1 << 30)
        size = os.fstat(file.fileno()).st_size
    assert (other_mount / "file").read_bytes() == b"oldnew".ljust(size, b"\0")


def test_open_reports_a_missing_grant(cluster, mount, create_mount, directory, tmp_path):
    (mount / "file").write_bytes(b"old")
    reader = create_mount(config_path=cluster.issue_config(tmp_path, "reader", "--read", directory))
    with expect_errno(errno.EACCES):
        open(reader / "file", "a")
    assert (reader / "file").read_bytes() == b"old"


def test_sealed_tree_refuses_changes_at_once(mount, client, directory):
    (mount / "sealed").mkdir()
    (mount / "sealed/file").write_bytes(b"old")
    client.seal_tree(f"{directory}/sealed")
    for change in (lambda path: open(path, "a"), os.unlink, os.utime,
                   lambda path: os.truncate(path, 1), lambda path: os.mkdir(f"{path}2")):
        with expect_errno(errno.EROFS):
            change(mount / "sealed/file")
    assert (mount / "sealed/file").read_bytes() == b"old"


def test_write_without_a_reply_keeps_its_object(cluster, create_mount, other_mount, client,
                                                tmp_path):
    file = open(create_mount("--timeout", 8) / "file", "wb")
    file.write(b"new")
    with pause_nodes(cluster), expect_errno(errno.ETIMEDOUT):
        file.close()

    def mark_staging_entry():
        free_abandoned_objects(client, FsspecObjectStore(tmp_path / "objects"), 0)
        return not list(tmp_path.glob("objects/0/.staging/*.pending"))

    wait_until(mark_staging_entry, "the release of the object's lock")
    assert {path.suffix: path.read_bytes() for path in list_objects(tmp_path)} == {
        "": b"new", ".abandoned": b""}
    assert (other_mount / "file").read_bytes() in (b"", b"new")


def test_collector_spares_the_object_of_a_publication(cluster, mount, other_mount, client,
                                                      tmp_path):
    store = FsspecObjectStore(tmp_path / "objects")
    free_abandoned_objects(client, store, 0)  # The client learns the cluster's id.
    with FileProcess() as writer:
        assert writer.run_call("open", str(mount / "file"), os.O_WRONLY | os.O_CREAT) is None
        assert writer.run_call("write", b"new") == 3
        with pause_nodes(cluster):
            writer.start_call("close")
            wait_until(lambda: len(list_objects(tmp_path)) == 2, "the object and its staging entry")
            assert free_abandoned_objects(client, store, 0) == 0
        assert writer.get_result() is None
    assert (other_mount / "file").read_bytes() == b"new"


@pytest.fixture
def bound_store(tmp_path):
    """Another path of the object store. Like NFS, it lacks O_TMPFILE."""
    require_fuse()
    paths = [tmp_path / "objects", tmp_path / "bound-objects"]
    for path in paths:
        path.mkdir(exist_ok=True)
    subprocess.run(["bindfs", "--no-allow-other", *paths], timeout=60, check=True)
    yield paths[1]
    unmount(paths[1])


def read_single_object(tmp_path):
    """bindfs only renames an unlinked file that is open, until the asynchronous release."""
    wait_until(lambda: len(list_objects(tmp_path)) == 1, "the removal of the staging files")
    return list_objects(tmp_path)[0].read_bytes()


@pytest.mark.parametrize("has_unnamed_files", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_killed_mount_leaves_the_former_contents(create_mount, other_mount, client, tmp_path,
                                                 bound_store, signal_number, has_unnamed_files):
    mount = create_mount() if has_unnamed_files else create_mount(store=bound_store)
    (mount / "file").write_bytes(b"old")
    file = open(mount / "file", "wb", 0)
    file.write(b"new")
    os.kill(mount.get_pid(), signal_number)
    mount.process.wait(timeout=60)
    mount.kill()
    with expect_errno(errno.ENOTCONN):
        file.close()
    assert (other_mount / "file").read_bytes() == b"old"
    if signal_number == signal.SIGKILL:
        freed_count = free_abandoned_objects(client, FsspecObjectStore(tmp_path / "objects"), 0)
        assert freed_count == 1 or has_unnamed_files
    assert read_single_object(tmp_path) == b"old"


def test_removal_of_a_staged_object_fails_its_publication(create_mount, client, tmp_path,
                                                          bound_store):
    mount = create_mount(store=bound_store)
    (mount / "file").write_bytes(b"old")
    file = open(mount / "file", "wb", 0)
    file.write(b"new")
    assert free_abandoned_objects(client, FsspecObjectStore(tmp_path / "objects"), 0) == 1
    with expect_errno(errno.EIO):
        file.close()
    assert (mount / "file").read_bytes() == b"old"
    assert read_single_object(tmp_path) == b"old"


def test_appends_cost_their_own_bytes(mount, client, directory, tmp_path):
    (mount / "log").write_bytes(bytes(1_000_000))
    for index in range(200):
        with open(mount / "log", "ab") as file:
            file.write(b"%100d" % index)
    assert (mount / "log").read_bytes() == bytes(1_000_000) + b"".join(
        b"%100d" % index for index in range(200))
    assert sum(path.stat().st_size for path in list_objects(tmp_path)) < 1_000_000 + 4 * 20_000
    assert len(client.lookup(f"{directory}/log").locations) < 25


def test_reader_follows_a_repair(mount, client, directory, tmp_path):
    lost, repaired = store_objects(tmp_path, b"data", b"data")
    client.create(f"{directory}/file", size=4, locations=[lost])
    with open(mount / "file", "rb") as reader:
        delete_objects(tmp_path, [lost])
        with expect_errno(errno.EIO):
            reader.read()
        client.update(f"{directory}/file", locations=[repaired])
        assert reader.read() == b"data"


def test_reader_takes_no_overwrite_for_a_repair(mount, other_mount, client, directory, tmp_path):
    (other_mount / "file").write_bytes(b"old")
    former = client.lookup(f"{directory}/file")
    with open(mount / "file", "rb") as reader:
        (other_mount / "file").write_bytes(b"new")
        os.utime(other_mount / "file", ns=(0, former.mtime_ns))
        delete_objects(tmp_path, former.locations)
        with expect_errno(errno.ESTALE):
            reader.read()
    assert os.listxattr(other_mount / "file") == []


@pytest.mark.parametrize("layout, contents", [
    (ridgeway.Layout("copies"), [b"0123", b"0123456789"]),
    (ridgeway.Layout("concatenation"), [b"0123", b"", b"456789 and more"]),
    (ridgeway.Layout("stripes", 3), [b"012678", b"3459"]),
    (None, [b"0123", b"456789"]), (None, [b"0123456789", b"0123"])])
def test_reads_and_appends_obey_the_layout(mount, client, directory, tmp_path, layout, contents):
    client.create(f"{directory}/file", size=10, locations=store_objects(tmp_path, *contents),
                  layout=layout)
    assert (mount / "file").read_bytes() == b"0123456789"
    with open(mount / "file", "ab") as file:
        file.write(b"a")
    client.rename(f"{directory}/file", f"{directory}/uncached")
    assert (mount / "uncached").read_bytes() == b"0123456789a"


def test_short_first_copy_needs_a_layout(mount, create_mount, client, directory, tmp_path):
    client.create(f"{directory}/file", size=10,
                  locations=store_objects(tmp_path, b"0123", b"0123456789"))
    with expect_errno(errno.EIO):
        (mount / "file").read_bytes()
    assert (create_mount("--layout", "copies") / "file").read_bytes() == b"0123456789"


def test_sparse_file_stays_sparse_when_it_is_copied(mount, other_mount, tmp_path):
    with open(mount / "file", "wb") as file:
        file.truncate(1 << 36)
    with open(mount / "file", "r+b") as file:
        file.write(b"start")
    with open(other_mount / "file", "rb") as file:
        assert (file.read(6), file.seek(0, os.SEEK_END)) == (b"start\0", 1 << 36)
    assert sum(path.stat().st_blocks * 512 for path in list_objects(tmp_path)) < 1 << 24


def test_memory_maps(mount, other_mount):
    (mount / "file").write_bytes(bytes(10_000))
    with open(mount / "file", "r+b") as file:
        writable = mmap.mmap(file.fileno(), 0)
    with writable:
        writable[5000:5003] = b"new"
        writable.flush()
        with open(other_mount / "file", "rb") as file:
            assert mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[4999:5004] == b"\0new\0"


def test_write_to_a_mapping_after_the_close_is_stored(mount, other_mount):
    (mount / "file").write_bytes(b"old")
    with open(mount / "file", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[:] = b"new"
    mapping.close()
    wait_until(lambda: (other_mount / "file").read_bytes() == b"new", "the publication")


def test_unlinked_file_stays_usable_and_is_never_stored(mount, tmp_path):
    with open(mount / "file", "w+b", 0) as file:
        os.unlink(mount / "file")
        file.write(b"data")
        os.fchmod(file.fileno(), 0o600)
        os.fsync(file.fileno())
        result = os.fstat(file.fileno())
        assert (os.pread(file.fileno(), 9, 0), result.st_nlink, result.st_mode & 0o777) == (
            b"data", 0, 0o600)
    wait_until(lambda: not list_objects(tmp_path), "the removal of the staged object")


@pytest.mark.parametrize("is_replaced", [False, True])
def test_open_file_outlives_its_removal_and_the_collector(mount, client, directory, tmp_path,
                                                          is_replaced):
    client.create(f"{directory}/file", size=3, locations=store_objects(tmp_path, b"old"))
    (mount / "other").touch()
    with open(mount / "file", "rb") as file:
        os.rename(mount / "other", mount / "file") if is_replaced else os.unlink(mount / "file")
        shutil.rmtree(tmp_path / "objects")
        assert file.read() == b"old"


def test_rename_publishes_an_open_file_and_its_writer_follows(mount, other_mount):
    (mount / "a").mkdir()
    with open(mount / "a/temporary", "wb", 0) as file:
        file.write(b"one")
        os.rename(mount / "a/temporary", mount / "a/final")
        assert (other_mount / "a/final").read_bytes() == b"one"
        os.rename(mount / "a", mount / "b")
        file.write(b"two")
    assert (other_mount / "b/final").read_bytes() == b"onetwo"


def test_extended_attributes_are_user_attributes(mount, client, directory):
    (mount / "file").touch()
    os.setxattr(mount / "file", "user.split", b"train")
    assert client.lookup(f"{directory}/file").user_attributes == {"split": b"train"}
    with expect_errno(errno.ENOSPC):
        os.setxattr(mount / "file", "user.large", bytes(1024))
    with expect_errno(errno.EOPNOTSUPP, errno.EPERM):
        os.setxattr(mount / "file", "trusted.name", b"")


def test_unsupported_calls_fail(mount):
    (mount / "file").touch()
    with expect_errno(errno.EPERM):
        os.link(mount / "file", mount / "link")
    with expect_errno(errno.EPERM):
        os.mkfifo(mount / "fifo")
    with expect_errno(errno.ENAMETOOLONG):
        (mount / ("x" * 256)).touch()
    assert os.listdir(mount) == ["file"]


def test_locks_hold_within_a_host_across_publications(mount):
    with open(mount / "lock", "wb", 0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        holder.write(b"pid")
        os.fsync(holder.fileno())
        with open(mount / "lock") as other, expect_errno(errno.EWOULDBLOCK):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_statfs_reports_the_store(mount, tmp_path):
    space = os.statvfs(mount)
    assert (space.f_blocks, space.f_namemax) == (os.statvfs(tmp_path).f_blocks, 255)


@pytest.mark.parametrize("file_ttl_s", [0, 60])
def test_listing_has_each_name_once(cluster, create_mount, client, directory, file_ttl_s):
    names = [f"{index}-" + "x" * (index % 200) for index in range(5000)]
    client.create_many([f"{directory}/{name}" for name in names])
    cluster.run("admin", "split", directory, "--fragments", 3)
    mount = create_mount("--file-ttl", file_ttl_s, "--max-cached-names", 100)
    with os.scandir(mount) as entries:
        assert sorted(entry.name for entry in entries
                      if entry.inode() == entry.stat().st_ino) == sorted(names)


def get_peak_memory_bytes(mount):
    status = Path(f"/proc/{mount.get_pid()}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) << 10


def test_lookups_in_one_directory_do_not_wait_for_each_other(cluster, create_mount):
    mount = create_mount("--timeout", 8, "--directory-ttl", 600)
    os.stat(mount)
    with pause_nodes(cluster), ThreadPoolExecutor(30) as pool:
        start_s = time.monotonic()
        list(pool.map(os.path.exists, [mount / str(index) for index in range(30)]))
        assert time.monotonic() - start_s < 120  # One after the other, they take 240 s.


def test_eviction_bounds_the_memory_and_spares_a_working_directory(create_mount, client, directory):
    client.create_many([f"{directory}/{index}" for index in range(100_000)])
    mount = create_mount("--file-ttl", 600, "--max-cached-names", 1000)
    (mount / "work").mkdir()
    with subprocess.Popen(["sh", "-c", "read -r line; env pwd -P"], cwd=mount / "work", text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        former_bytes = get_peak_memory_bytes(mount)
        with os.scandir(mount) as entries:
            for index, entry in enumerate(entries):
                entry.stat()
                if index % 10_000 == 0:
                    time.sleep(0.3)  # The interval of evictions.
        assert get_peak_memory_bytes(mount) - former_bytes < 25 << 20  # All names take 45 MB.
        assert shell.communicate("\n", timeout=60)[0] == f"{mount / 'work'}\n"


def test_listing_of_a_removed_directory_is_not_empty(create_mount, client, directory):
    mount = create_mount("--directory-ttl", 600)
    (mount / "old").mkdir()
    (mount / "old/file").touch()
    client.rename(f"{directory}/old", f"{directory}/new")
    with expect_errno(errno.ESTALE, errno.ENOENT):
        os.listdir(mount / "old")
    wait_until(lambda: not os.path.exists(mount / "old"), "the invalidation")


def test_file_ttl_takes_attributes_from_a_listing(cluster, create_mount, client, directory):
    client.create_many([f"{directory}/{index}" for index in range(3000)])
    mount = create_mount("--file-ttl", 600)
    names = os.listdir(mount)
    with pause_nodes(cluster):
        assert [os.stat(mount / name).st_size for name in names] == [0] * 3000


def test_file_ttl_caches_files_but_no_writer_starts_from_the_cache(create_mount, other_mount):
    mount = create_mount("--file-ttl", 600)
    (mount / "file").write_bytes(b"old")
    assert (mount / "file").read_bytes() == b"old"  # A create does not cache the name.
    (other_mount / "file").write_bytes(b"newer")
    assert (mount / "file").read_bytes() == b"old"
    with open(mount / "file", "r+b") as file:
        file.write(b"f")
    assert (other_mount / "file").read_bytes() == b"fewer"


@pytest.mark.parametrize("arguments, message", [
    (["{0}/missing"], "No such file"), (["{0}", "--root", "/missing"], "not_found"),
    (["{0}", "--object-store", "s3://bucket"], "not a local directory"),
    (["{0}", "--object-store", "{0}/objects"], "below the mount point"),
    (["{0}", "--object-store", "/objects/{{object}}/{{name}}"], "template")])
def test_bad_arguments_mount_nothing(cluster, tmp_path, arguments, message):
    result = cluster.run("mount", *(item.format(tmp_path) for item in arguments), expected_status=1)
    assert message in result.stderr and not is_mounted(tmp_path)


def test_root_that_is_a_symbolic_link_is_named_in_the_error(cluster, tmp_path):
    cluster.run("ln", "-s", "version-2", "/latest-root")
    result = cluster.run("mount", tmp_path, "--root", "/latest-root", expected_status=1)
    assert "it is a symbolic link" in result.stderr and not is_mounted(tmp_path)


def run_in_namespaces(cluster, working_directory, script):
    """The end of the namespaces ends the script's mounts and their processes."""
    require_fuse()
    command = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*command, "true"]).returncode != 0:
        pytest.skip("needs mount and process namespaces")
    script += '(exit $?); while grep -qs "(ridgeway) [RSD]" /proc/[0-9]*/stat; do sleep 0.1; done'
    result = subprocess.run(
        [*command, "bash", "-ec", script], cwd=working_directory, capture_output=True, text=True,
        timeout=120, env=os.environ | {"RIDGEWAY_CONFIG": str(cluster.config_path),
                                       "PATH": f"{BUILD_DIRECTORY}/bin:{os.environ['PATH']}"})
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.mark.parametrize("page_path", ["README.md", "docs/mount.md"])
def test_manual_mounts_and_umount_ends_the_process(cluster, tmp_path, page_path):
    blocks = [code for code in Page(page_path).get_code("sh") if "ridgeway mount" in code]
    assert "hello.txt" in run_in_namespaces(cluster, tmp_path, "(exit $?)\n".join(blocks))
    assert [path.read_text() for path in list_objects(tmp_path)] == ["hello\n"]


def test_fstab(cluster, client, directory, tmp_path):
    for name in ("bin", "sbin", "point"):
        (tmp_path / name).mkdir()
    (tmp_path / "bin/ridgeway").symlink_to(get_program_path("ridgeway"))
    shutil.copy(REPOSITORY_ROOT / "packaging/mount.ridgeway", tmp_path / "sbin")
    line, = Page("docs/guides/mount-for-jobs.md").get_code("")
    for name, value in {"/etc/ridgeway/client.toml": cluster.config_path, "=/data": f"={directory}",
                        "/mnt/data": tmp_path / "point", "/nfs": tmp_path}.items():
        line = line.replace(name, str(value))
    (tmp_path / "fstab").write_text(line)
    assert run_in_namespaces(cluster, tmp_path, """
mount -t tmpfs none /sbin
ln -s "$PWD/sbin/mount.ridgeway" /sbin
mount --fstab fstab --all
mount --fstab fstab --all
echo text > point/file
grep -c "$PWD/point" /proc/self/mounts
umount point
""") == "1\n"
    assert client.lookup(f"{directory}/file").size == 5


@pytest.mark.skipif(not os.path.exists("/etc/fstab"), reason="needs /etc/fstab")
@pytest.mark.parametrize("store", ["nfs", "nfs/objects", "nfs/{object}", "link/objects",
                                   "other/../nfs"])
def test_store_below_an_unmounted_file_system_takes_no_write(cluster, directory, tmp_path, store):
    assert run_in_namespaces(cluster, tmp_path, f"""
mkdir nfs other point
ln -s nfs link
echo "none $PWD/nfs/ tmpfs defaults 0 0" > fstab
mount --bind fstab /etc/fstab
ridgeway mount point --root {directory} --object-store {store}
echo lost > point/file || echo refused
ls -A nfs
mount -t tmpfs none nfs
echo stored > point/file
cat point/file
umount point
""") == "refused\nstored\n"


@pytest.mark.skipif(not os.path.exists("/etc/fstab"), reason="needs /etc/fstab")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resolves no path of /etc/fstab")
def test_unmounted_store_that_fstab_names_by_a_link_takes_no_write(cluster, directory, tmp_path):
    with convert_setup_assertions():
        output = run_in_namespaces(cluster, tmp_path, f"""
mkdir nfs point
ln -s nfs link
echo "none $PWD/link tmpfs defaults 0 0" > fstab
mount --bind fstab /etc/fstab
ridgeway mount point --root {directory} --object-store nfs/objects
echo lost > point/file || echo refused
umount point
""")
    assert output == "refused\n"


@pytest.mark.skipif(not os.path.exists("/etc/fstab"), reason="needs /etc/fstab")
def test_first_write_does_not_wait_for_an_unrelated_file_system(cluster, directory, tmp_path):
    assert run_in_namespaces(cluster, tmp_path, f"""
mkdir point paused
echo "none $PWD/paused/home tmpfs defaults 0 0" > fstab
mount --bind fstab /etc/fstab
ridgeway mount point --root {directory} --object-store objects
ridgeway mount paused --root {directory} --foreground &
until grep -q "$PWD/paused " /proc/self/mounts; do sleep 0.05; done
ls paused
kill -STOP $!
echo stored > point/file
kill -CONT $!
cat point/file
umount point paused
""") == "stored\n"


@pytest.mark.parametrize("statement", [
    "assert os.pwrite(spill, bytes(4 << 20), 0) == 4 << 20",
    "assert os.write(other, bytes(4 << 20)) == 4 << 20",
    "while os.statvfs('store').f_bavail < 1024: time.sleep(0.05)"],
    ids=["same_file", "other_file", "idle"])
def test_ftruncate_frees_unpublished_bytes(cluster, directory, tmp_path, statement):
    (tmp_path / "truncate.py").write_text(f"""
import os, time
spill, other = (os.open(f"point/{{name}}", os.O_RDWR | os.O_CREAT) for name in ("spill", "other"))
assert os.write(spill, bytes(16 << 20)) < 16 << 20
os.ftruncate(spill, 0)
{statement}
""")
    run_in_namespaces(cluster, tmp_path, f"""
mkdir point store
mount -t tmpfs -o size=8m none store
ridgeway mount point --root {directory} --object-store store/objects
timeout 60 {sys.executable} truncate.py
umount point
""")
