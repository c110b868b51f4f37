"""Unmodified programs work on a mount, and another mount sees their results."""

import os
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import REPOSITORY_ROOT
from mounts import create_mount, mount, other_mount

__all__ = ["create_mount", "mount", "other_mount"]  # Fixtures.


def run_script(directory, script, *programs):
    for program in programs:
        if not shutil.which(program):
            pytest.skip(f"needs {program}")
    result = subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=directory, timeout=300,
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def source(tmp_path):
    path = shutil.copytree(REPOSITORY_ROOT / "docs", tmp_path / "source")
    (path / "link").symlink_to("images")
    (path / "empty").touch(0o400)
    (path / "images").chmod(0o2750)
    if os.geteuid() == 0:
        os.chown(path / "empty", 7, 8)
    return path


@pytest.mark.parametrize("command", [
    "tar -C {source} --format=posix -c . | tar -xp", "rsync -a {source}/ .", "cp -a {source}/. ."])
def test_copy_keeps_contents_modes_owners_times_and_links(mount, other_mount, source, command):
    run_script(mount, command.format(source=source), "tar", "rsync")
    assert run_script(other_mount, f"rsync -a --dry-run --checksum --delete -i {source}/ .") == ""


def test_git(mount, other_mount, source):
    run_script(mount, f"""
git() {{ command git -c user.name=test -c user.email=test@example.com "$@"; }}
git init -q -b main first && cp -r {source}/. first && cd first
git add . && git commit -qm one && git checkout -qb branch
echo text >> testing.md && git mv images pictures && git commit -qam two
git checkout -q main && git merge -q branch && git gc -q && git clone -q . ../second""", "git")
    assert run_script(other_mount / "second", """
git fsck --full && git status --porcelain && git log --format=%s && tail -1 testing.md
git -C ../first status --porcelain""").split() == ["two", "one", "text"]


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_sqlite_with_concurrent_writers_on_one_host(mount, other_mount, journal_mode):
    def run_statements(directory, *statements):
        connection = sqlite3.connect(directory / "data.db", timeout=120, isolation_level=None)
        try:
            return [connection.execute(statement).fetchall() for statement in statements]
        finally:
            connection.close()

    run_statements(mount, f"pragma journal_mode={journal_mode}", "create table rows (value)")
    inserts = ["insert into rows values (randomblob(3000))"] * 10
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda _: run_statements(mount, *inserts), range(3)))
    assert run_statements(other_mount, "pragma integrity_check", "select count(*) from rows") == [
        [("ok",)], [(30,)]]


def test_virtual_environment(mount, other_mount):
    run_script(mount, f"""{sys.executable} -m venv --without-pip --copies environment
echo 'value = 7' > "$(echo environment/lib/python3*/site-packages)/module.py"
environment/bin/python -c 'import module'""")
    assert run_script(other_mount, "environment/bin/python -c 'import module; print(module.value)'"
                      ) == "7\n"


@pytest.mark.parametrize("options", [
    "--rw=randwrite --bsrange=512-64k", "--rw=write --bs=256k --fsync=8",
    "--rw=randwrite --bs=16k --ioengine=mmap",
    "--rw=randwrite --bs=16k --ioengine=libaio --iodepth=8 --direct=1"])
def test_fio_verifies_on_another_mount(mount, other_mount, options):
    command = f"fio --name=job --size=8m --numjobs=2 --verify=crc32c {options}"
    run_script(mount, command, "fio")
    run_script(other_mount, f"{command} --verify_only --fallocate=none")


def test_stress_ng(mount):
    stressors = "".join(f" --{name} 1 --{name}-ops 30" for name in (
        "access", "chmod", "dentry", "dir", "flock", "getdent", "hdd", "rename", "seek", "utime"))
    run_script(mount, f"stress-ng --verify --timeout 20 --hdd-bytes 4m --seek-size 4m {stressors}",
               "stress-ng")


def test_torch(mount, other_mount):
    torch = pytest.importorskip("torch")
    for index in range(8):
        torch.save(torch.full([100_000], index), mount / f"{index}.pt")

    class Dataset(torch.utils.data.Dataset):
        def __len__(self):
            return 8

        def __getitem__(self, index):
            return torch.load(other_mount / f"{index}.pt", mmap=True).sum()

    loader = torch.utils.data.DataLoader(Dataset(), batch_size=8, num_workers=2, timeout=120)
    assert [batch.tolist() for batch in loader] == [[index * 100_000 for index in range(8)]]


def test_tensorboard(mount, other_mount):
    """Another host reads the events of a running writer."""
    accumulators = pytest.importorskip("tensorboard.backend.event_processing.event_accumulator")
    with pytest.importorskip("torch.utils.tensorboard").SummaryWriter(mount / "run") as writer:
        reader = accumulators.EventAccumulator(str(other_mount / "run"))
        for step in range(20):
            writer.add_scalar("loss", step, step)
            writer.flush()
            reader.Reload()
            assert [event.value for event in reader.Scalars("loss")] == list(range(step + 1))
