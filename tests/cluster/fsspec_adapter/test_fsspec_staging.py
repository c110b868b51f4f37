"""A writer that dies leaks no object, and a collector frees none that a file has."""

import contextlib
import errno
import os
import subprocess
import sys
from unittest import mock

import pytest

import ridgeway
from local_cluster import REPOSITORY_ROOT, wait_until
from ridgeway.fsspec import RidgewayFileSystem
from ridgeway.object_store import FsspecObjectStore
from ridgeway.staging import free_abandoned_objects
from test_fsspec_writer_owners import run_program


@pytest.fixture
def client(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    client.cluster = cluster
    return client


def open_file_system(client, url):
    file_system = RidgewayFileSystem(client.cluster.config_path, 60, FsspecObjectStore(url))
    file_system.pipe("/file", b"old")
    return file_system


@pytest.fixture
def file_system(client, tmp_path):
    return open_file_system(client, tmp_path / "objects")


def list_contents(file_system):
    """Of all files of the store. A staging entry is empty."""
    store = file_system.object_store
    paths = store._file_system.find(store._path_format.split("/{")[0])
    return sorted(map(store._file_system.cat_file, paths))


def collect_garbage(client, store):
    for _ in range(2):
        free_abandoned_objects(client, store, 0)
    client.cluster.run("garbage", "sweep")

    def free_batch():
        batch = client.read_garbage()
        for location in batch.locations:
            store.delete_object(location)
        client.acknowledge_garbage(batch)
        return client.cluster.run_json("garbage", "status")["location_count"] == 0

    wait_until(free_batch, "an empty garbage queue")


KILL_IN_CALL = """
def call_and_exit(*arguments, call=file_system.client.{0}, **options):
    {1}
    os._exit(0)
file_system.client.{0} = call_and_exit
"""


@pytest.mark.parametrize("program, expected", [
    ("file = file_system.open(path, 'wb'); file.write(b'new')", [b"old"]),
    ("file_system.start_transaction(); file_system.pipe(path, b'new')", [b"old"]),
    (KILL_IN_CALL.format("create", "") + "file_system.pipe(path, b'new')", [b"old"]),
    (KILL_IN_CALL.format("create", "call(*arguments, **options)")
     + "file_system.pipe(path, b'new')", [b"new"]),
    (KILL_IN_CALL.format("update", "call(*arguments, **options)")
     + "with file_system.open(path, 'ab') as file: file.write(b'new')", [b"old", b"new"])],
    ids=["write", "transaction", "before_create", "after_create", "after_append"])
def test_killed_writer_leaks_no_object(client, file_system, program, expected):
    run_program(file_system, "/file", f"import os\n{program}\nos._exit(0)")
    client.rename("/file", "/moved")
    collect_garbage(client, file_system.object_store)
    assert file_system.cat("/moved") == b"".join(expected)
    assert list_contents(file_system) == sorted(expected)
    assert [entry.name for entry in client.list("/")] == ["moved"]


def test_kernel_frees_the_bytes_of_a_killed_writer(file_system, tmp_path):
    try:
        os.close(os.open(tmp_path, os.O_TMPFILE | os.O_WRONLY))
    except OSError:
        pytest.skip("the temporary directory does not support O_TMPFILE")
    run_program(file_system, "/file",
                "import os; file = file_system.open(path, 'wb'); file.write(b'new'); os._exit(0)")
    assert list_contents(file_system) == [b"old"]


@pytest.mark.parametrize("store_kind", ["named", "transaction", "remote"])
def test_collector_fails_the_publication_of_a_running_writer(client, tmp_path, store_kind):
    protocol = "memory://" if store_kind == "remote" else ""
    file_system = open_file_system(client, f"{protocol}{tmp_path}/objects")
    if protocol and "modified" not in vars(type(file_system.object_store._file_system)):
        pytest.skip("this MemoryFileSystem has no modification times")
    block = file_system.transaction if store_kind == "transaction" else contextlib.nullcontext()
    with (mock.patch("ridgeway.object_store._open_unnamed_file", return_value=None),
          pytest.raises(OSError) as caught, block, file_system.open("/file", "wb") as file):
        file.write(b"new")
        if store_kind == "transaction":
            file.close()
        assert free_abandoned_objects(client, file_system.object_store, 3600) == 0
        assert b"new" in list_contents(file_system)
        collect_garbage(client, file_system.object_store)
        assert list_contents(file_system) == [b"old"]
    assert caught.value.errno in (errno.ENOENT, errno.ECANCELED)
    assert (file_system.cat("/file"), list_contents(file_system)) == (b"old", [b"old"])


def test_collector_spares_a_writer_that_is_suspended_in_close(client, file_system):
    create = file_system.client.create

    def collect_and_create(*arguments, **options):
        collect_garbage(client, file_system.object_store)
        return create(*arguments, **options)

    with mock.patch.object(file_system.client, "create", collect_and_create):
        file_system.pipe("/file", b"new")
    collect_garbage(client, file_system.object_store)
    assert (file_system.cat("/file"), list_contents(file_system)) == (b"new", [b"new"])


def test_collector_that_misses_the_lock_frees_no_object_of_a_writer(client, file_system):
    create = file_system.client.create

    def collect_and_create(*arguments, **options):
        with mock.patch("ridgeway.staging._is_object_locked", return_value=False):
            free_abandoned_objects(client, file_system.object_store, 0)
        collect_garbage(client, file_system.object_store)
        return create(*arguments, **options)

    with (mock.patch.object(file_system.client, "create", collect_and_create),
          pytest.raises(OSError, match="write it again")):
        file_system.pipe("/file", b"new")
    collect_garbage(client, file_system.object_store)
    assert (file_system.cat("/file"), list_contents(file_system)) == (b"new", [b"new"])


def refuse_locks():
    """Stands for a store without locks, such as S3."""
    return mock.patch("fcntl.flock", side_effect=OSError(errno.ENOSYS, "no locks"))


def test_close_fails_if_a_collector_overtakes_its_publication(client, file_system):
    create = file_system.client.create

    def collect_and_create(*arguments, **options):
        free_abandoned_objects(client, file_system.object_store, 0)
        return create(*arguments, **options)

    with (refuse_locks(), mock.patch.object(file_system.client, "create", collect_and_create),
          pytest.raises(OSError, match="write it again")):
        file_system.pipe("/file", b"new")
    collect_garbage(client, file_system.object_store)
    assert (file_system.cat("/file"), list_contents(file_system)) == (b"new", [b"new"])


def test_collector_of_another_cluster_leaves_a_staging_entry(cluster, directory, client, tmp_path):
    store = FsspecObjectStore(tmp_path / "objects")
    file_system = RidgewayFileSystem(cluster.config_path, 60, store)
    with file_system.transaction:
        file_system.pipe(f"{directory}/file", b"data")
        collect_garbage(client, store)
    assert file_system.cat(f"{directory}/file") == b"data"


def test_collector_example_frees_a_staged_object(client, file_system, tmp_path):
    (tmp_path / "objects/0/.staging/7").write_bytes(b"staged")
    for age_s, expected in [("3600", [b"old", b"staged"]), ("0", [b"old"])]:
        subprocess.run([sys.executable, REPOSITORY_ROOT / "examples/collect_garbage.py",
                        tmp_path / "objects", "--config", client.cluster.config_path,
                        "--exit-when-empty", "--sweep-interval", "0", "--abandon-after", age_s],
                       check=True, timeout=120,
                       env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
        assert list_contents(file_system) == expected
