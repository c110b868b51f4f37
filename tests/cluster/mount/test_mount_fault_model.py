"""Random calls of several processes on two mounts, under faults, obey the manual's rules."""

import dataclasses
import fcntl
import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

import ridgeway.fsspec
from file_process import FileProcess
from local_cluster import wait_until
from mounts import client, create_mount, fill_store, refuse_commits, store_objects

__all__ = ["client", "create_mount", "ridgeway"]  # Fixtures, and the protocol of fsspec.

STEP_COUNT = int(os.environ.get("RIDGEWAY_MOUNT_STEP_COUNT", 2500)) // 3
FIRST_SEED = int(os.environ.get("RIDGEWAY_MOUNT_SEED", 1))
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")

READ, UPDATE = os.O_RDONLY, os.O_RDWR
APPEND, OVERWRITE = os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_TRUNC


@dataclasses.dataclass(eq=False)
class Version:
    """What the descriptors of one mount share, if no other client wrote between their opens."""
    published: bytes
    identity: int  # Of the stored contents that it started from.
    data: bytes
    changes: set = dataclasses.field(default_factory=set)  # Of "append" and "other".
    is_overwrite: bool = False
    is_current: bool = True  # A new open gets it.
    has_diverged: bool = False
    may_lag: bool = False  # The kernel drops discarded pages a little later.


@dataclasses.dataclass(eq=False)
class Descriptor:
    version: Version
    host: int
    flags: int
    has_changes: bool = False
    error: str | None = None
    locks: dict = dataclasses.field(default_factory=dict)  # By the name of the call.


class FileModel:
    """One file. A method returns the expected result of its call."""

    def __init__(self):
        self.stored = b""
        self.identity = 0  # That of all empty contents.
        self.identities = itertools.count(1)
        self.versions = [[], []]  # By host, oldest first.
        self.descriptors = []
        self.commit_error = None

    def list_descriptors(self, version):
        return [each for each in self.descriptors if each.version is version]

    def discard(self, version, error):
        for descriptor in self.list_descriptors(version):
            if descriptor.has_changes:
                descriptor.has_changes, descriptor.error = False, error
        version.data, version.changes = version.published, set()
        version.is_overwrite, version.may_lag = False, True
        return error

    def keeps_refused_draft(self, version, caller):
        return "other" in version.changes and not version.is_overwrite and any(
            not each.error and (each.flags != APPEND or (each.has_changes and each is not caller))
            for each in self.list_descriptors(version))

    def publish(self, version, caller=None):
        if not version.changes:
            return None
        if self.commit_error and caller and self.keeps_refused_draft(version, caller):
            return self.commit_error
        if self.commit_error:
            return self.discard(version, self.commit_error)
        if version.has_diverged or version.identity != self.identity:
            version.is_current = False
            if version.changes != {"append"}:
                return self.discard(version, "ESTALE")
            version.has_diverged = True
            self.stored += version.data[len(version.published):]
        else:
            self.stored = version.data
        self.identity = version.identity = next(self.identities) if self.stored else 0
        version.published = version.data
        for other in next(each for each in self.versions if version in each):
            other.is_current &= other.identity == self.identity
        for descriptor in self.list_descriptors(version):
            descriptor.has_changes = False
        version.changes, version.is_overwrite = set(), False
        return None

    def publish_appends(self, host, version):
        """Makes the appends to other versions visible, unless `version` would then conflict."""
        appended = [each for each in self.versions[host] if each.changes == {"append"}]
        if set(appended) - {version} and not (version and "other" in version.changes):
            for each in appended:
                self.publish(each)

    def find_current(self, host):
        versions = self.versions[host]
        if versions and versions[-1].is_current and versions[-1].identity == self.identity:
            return versions[-1]
        return None

    def look_up(self, host):
        self.publish_appends(host, self.find_current(host))
        if not self.find_current(host):
            self.versions[host].append(Version(self.stored, self.identity, self.stored))
        return self.versions[host][-1]

    def open(self, host, flags):
        descriptor = Descriptor(self.look_up(host), host, flags)
        self.descriptors.append(descriptor)
        if flags == OVERWRITE:
            version = descriptor.version
            if version.data and not version.is_overwrite:
                self.publish(version)
                version.is_overwrite = True
            self.change(descriptor, "other", b"")
        return descriptor

    def change(self, descriptor, kind, data, store_error=None):
        version = descriptor.version
        if descriptor.error:
            return descriptor.error
        if version.has_diverged and kind != "append":
            return "ESTALE"
        if store_error and version.is_overwrite:
            descriptor.has_changes = True
            self.discard(version, store_error)
        if store_error:
            return store_error
        version.is_overwrite &= kind != "append"
        version.data = data
        version.changes.add(kind)
        descriptor.has_changes = True
        return None

    def sync(self, descriptor):
        is_foreign_overwrite = descriptor.version.is_overwrite and descriptor.flags == READ
        error = descriptor.error or (
            "EIO" if is_foreign_overwrite else self.publish(descriptor.version, descriptor))
        self.publish_appends(descriptor.host, descriptor.version)
        return error

    def flush(self, descriptor, has_written):
        """The close of one duplicate, by a process that may have changed the draft."""
        if descriptor.flags == READ or (descriptor.version.is_overwrite and not has_written):
            return descriptor.error
        return descriptor.error or self.publish(descriptor.version)

    def close(self, descriptor, is_killed=False):
        version = descriptor.version
        error = self.flush(descriptor, descriptor.has_changes and not is_killed)
        self.descriptors.remove(descriptor)
        writers = [each for each in self.list_descriptors(version) if each.has_changes]
        if version.is_overwrite and not writers:
            self.discard(version, None)
        return error

    def lock(self, descriptor, name, operation):
        if operation == fcntl.LOCK_UN or (name == "flock" and not descriptor.error):
            descriptor.locks.pop(name, None)
        if operation == fcntl.LOCK_UN:
            return None
        if descriptor.error:
            return descriptor.error
        for other in self.descriptors:
            if (other is not descriptor and other.host == descriptor.host and name in other.locks
                    and fcntl.LOCK_EX in (operation, other.locks[name])):
                return "EAGAIN"
        descriptor.locks[name] = operation
        return None


def splice_bytes(data, offset, part):
    return data[:offset].ljust(offset, b"\0") + part + data[offset + len(part):]


class Driver:
    """Makes one call at a time, in the system and in the model."""

    def __init__(self, seed, mounts, client, directory, tmp_path, file_system):
        self.generator = random.Random(seed)
        self.mounts, self.client, self.directory = mounts, client, directory
        self.tmp_path, self.file_system = tmp_path, file_system
        self.model = FileModel()
        self.processes = [FileProcess() for _ in range(7)]
        self.descriptors = [None] * len(self.processes)
        self.history = []
        client.create(f"{directory}/file")

    def check_call(self, index, expected, *call):
        """An `expected` None stands for any success."""
        self.history.append(
            (index, [len(item) if isinstance(item, bytes) else item for item in call], expected))
        result = self.processes[index].run_call(*call)
        assert (result if isinstance(result, str) else None) == expected, self.history[-30:]

    def draw_bytes(self):
        return self.generator.randbytes(1 + self.generator.randrange(
            self.generator.choice([30, 3000, 10_000])))

    def run_step(self):
        index = self.generator.randrange(len(self.processes))
        descriptor = self.descriptors[index]
        if descriptor is None:
            host = int(index >= 5)
            flags = self.generator.choice([READ, UPDATE, UPDATE, APPEND, APPEND, OVERWRITE])
            self.descriptors[index] = self.model.open(host, flags)
            return self.check_call(index, None, "open", str(self.mounts[host] / "file"), flags)
        steps = [self.close, self.close, self.kill, self.sync, self.refuse_commit, self.lock,
                 self.lock, self.run_child, self.read_new_descriptor, self.repair]
        if descriptor.flags != READ:
            steps += [self.write] * 5 + [self.write_to_full_store]
        if descriptor.flags != APPEND and not descriptor.error:
            steps += [self.read] * 3
        if descriptor.flags & os.O_RDWR:
            steps += [self.truncate, self.write_mapping]
        self.generator.choice(steps)(index, descriptor)
        stored = self.file_system.cat(f"{self.directory}/file")
        assert stored == self.model.stored, self.history[-30:]

    def close(self, index, descriptor):
        self.descriptors[index] = None
        expected = self.model.close(descriptor)
        self.check_call(index, expected if descriptor.flags != READ else None, "close")

    def kill(self, index, descriptor):
        self.history.append((index, "kill"))
        self.processes[index].kill()
        self.processes[index], self.descriptors[index] = FileProcess(), None
        self.model.close(descriptor, is_killed=True)

    def run_child(self, index, descriptor):
        self.model.flush(descriptor, has_written=False)
        self.check_call(index, None, "run_child")

    def sync(self, index, descriptor):
        self.check_call(index, self.model.sync(descriptor), "fsync")

    def refuse_commit(self, index, descriptor):
        self.model.commit_error = "EROFS"
        with refuse_commits(self.client, self.directory):
            self.sync(index, descriptor)
        self.model.commit_error = None

    def lock(self, index, descriptor):
        name = self.generator.choice(["flock", "lockf"])
        operation = self.generator.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN])
        if name == "lockf" and descriptor.flags in (READ, APPEND):  # It needs that access.
            operation = fcntl.LOCK_SH if descriptor.flags == READ else fcntl.LOCK_EX
        self.check_call(index, self.model.lock(descriptor, name, operation), name,
                        operation if operation == fcntl.LOCK_UN else operation | fcntl.LOCK_NB)

    def write(self, index, descriptor, store_error=None):
        former, part = descriptor.version.data, self.draw_bytes()
        if descriptor.flags == APPEND:
            kind, offset = "append", len(former)
            part += b"x" * ((offset + len(part)) % PAGE_BYTES == 0)  # It could be a partial one.
        else:
            kind, offset = "other", self.generator.randrange(len(former) + 10)
        expected = self.model.change(descriptor, kind, splice_bytes(former, offset, part),
                                     store_error)
        descriptor.version.may_lag |= expected is not None
        self.check_call(index, expected, "pwrite", part, offset)

    def write_to_full_store(self, index, descriptor):
        with fill_store(self.mounts[descriptor.host]):
            self.write(index, descriptor, "ENOSPC")

    def truncate(self, index, descriptor):
        former = descriptor.version.data
        size = self.generator.choice([0, self.generator.randrange(len(former) + 5000)])
        size += size == len(former)
        expected = self.model.change(descriptor, "other", former[:size].ljust(size, b"\0"))
        self.check_call(index, expected, "ftruncate", size)

    def write_mapping(self, index, descriptor):
        version = descriptor.version
        sharers = self.model.list_descriptors(version)
        offset = self.generator.randrange(len(version.data) + 1)
        part = self.draw_bytes()[:len(version.data) - offset]
        # The kernel attributes a mapping's pages to any descriptor of the inode.
        if (not part or version.has_diverged or version.is_overwrite
                or any(each.error for each in sharers)):
            return
        self.read(index, descriptor)
        self.model.change(descriptor, "other", splice_bytes(version.data, offset, part))
        for each in sharers:
            each.has_changes |= bool(each.flags & os.O_RDWR)
        self.check_call(index, None, "write_mapping", part, offset)

    def read(self, index, descriptor):
        def has_expected_bytes():
            return self.processes[index].run_call("pread", 1 << 24, 0) == descriptor.version.data

        self.history.append((index, "read"))
        if descriptor.version.may_lag:
            wait_until(has_expected_bytes, f"the published bytes after {self.history[-30:]}")
        assert has_expected_bytes(), self.history[-30:]

    def read_new_descriptor(self, index, descriptor):
        self.history.append((index, "read_new_descriptor"))
        version = self.model.look_up(descriptor.host)
        data = (self.mounts[descriptor.host] / "file").read_bytes()
        assert data == version.data, self.history[-30:]
        version.may_lag = False

    def repair(self, index, descriptor):
        self.history.append("repair")
        if self.model.stored:
            self.client.update(f"{self.directory}/file",
                               locations=store_objects(self.tmp_path, self.model.stored))


@pytest.mark.parametrize("seed", [FIRST_SEED, FIRST_SEED + 1])
def test_random_calls_under_faults(cluster, create_mount, client, directory, tmp_path, seed):
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                    object_store=tmp_path / "objects")
    driver = Driver(seed, [create_mount(), create_mount()], client, directory, tmp_path,
                    file_system)
    try:
        for _ in range(STEP_COUNT):
            driver.run_step()
    finally:
        for process in driver.processes:
            process.kill()
    outcomes = {item[2] for item in driver.history if len(item) == 3}
    assert outcomes >= {None, "EAGAIN", "ENOSPC", "EROFS", "ESTALE"}


def test_concurrent_appends_of_random_sizes_stay_whole(create_mount):
    """The kernel splits a `write` at page boundaries and at each MiB, beside others' closes."""
    mounts = [create_mount(), create_mount()]

    def append_records(index):
        generator = random.Random(FIRST_SEED * 100 + index)
        records = []
        with FileProcess() as process:
            for number in range(STEP_COUNT // 16):
                size = generator.randrange(2_500_000 if number % 25 == index else 9000)
                records.append(b"%d %d " % (index, number) + b"abcdefgh"[index:][:1] * size + b"\n")
                assert [process.run_call(*call) for call in [
                    ("open", str(mounts[index % 2] / "log"), APPEND | os.O_CREAT),
                    ("write", records[-1]), ("close",)]] == [None, len(records[-1]), None]
        return records

    with ThreadPoolExecutor(8) as pool:
        written = list(pool.map(append_records, range(8)))
    lines = (mounts[0] / "log").read_bytes().splitlines(keepends=True)
    assert len(lines) == sum(map(len, written))
    for index, records in enumerate(written):
        is_equal = [line for line in lines if line.startswith(b"%d " % index)] == records
        assert is_equal, f"a record of writer {index} is torn, missing or out of order"
