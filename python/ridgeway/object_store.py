"""The storage of file contents, for the fsspec file system. The service stores only locations."""

from __future__ import annotations

import contextlib
import copy
import errno
import io
import os
import posixpath
import re
import secrets
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal, Protocol, get_args

import fsspec
from fsspec.implementations.arrow import ArrowFSWrapper
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.local import LocalFileSystem

from ridgeway import Location
from ridgeway._native import get_fork_count
from ridgeway._object_cache import fill_object_cache

Layout = Literal["copies", "concatenation"]

_FSTAB_PATH = "/etc/fstab"


class ObjectWriter(Protocol):
    """Receives the bytes of one new object."""

    def write(self, data: bytes) -> object:
        """Appends all of `data`."""

    def close(self) -> None:
        """Returns when the object is durable and every reader can read it."""


class ObjectStore(Protocol):
    """Maps a location to immutable bytes. It must be picklable to reach a worker process.

    An optional attribute `layout` has the meaning that it has for FsspecObjectStore.
    """

    def read_range(self, location: Location, start: int, end: int) -> bytes:
        """Returns the bytes from offset `start` to before `end`."""

    def get_size(self, location: Location) -> int:
        """Is called only for an append, and for a file that has several locations."""

    def create_object(self) -> tuple[Location, ObjectWriter]:
        """Starts an object at a location that no other object has or had."""

    def delete_object(self, location: Location) -> None:
        """Succeeds if the object does not exist."""


class _SyncingWriter:
    """Writes a local file without a name, or else at `staging_path`, and moves it to `path`."""

    # The ancestors of any other directory may be unsynced, if another writer has just created it.
    _durable_directories: set[Path] = set()

    def __init__(self, path: str, staging_path: str) -> None:
        self._path = os.path.abspath(path)
        self._staging_path = os.path.abspath(staging_path)
        self._directory = Path(path).parent.resolve()
        if not os.path.isdir(staging_directory := os.path.dirname(staging_path)):
            _check_mounted(staging_directory)
            os.makedirs(staging_directory, exist_ok=True)
        # A forked child would write buffered bytes again. An exiting interpreter has no `open`.
        descriptor = _open_unnamed_file(os.path.dirname(staging_path))
        self._has_name = descriptor is None
        self._file = io.FileIO(staging_path if descriptor is None else descriptor, "xb")

    def write(self, data: bytes) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self._file.write(remainder):]

    def flush(self) -> None:
        """Does the slow part of `close` while the object is still staged."""
        os.fdatasync(self._file.fileno())

    def close(self) -> None:
        try:
            with self._file:
                if not self._directory.is_dir():
                    self._durable_directories.discard(self._directory)
                    os.makedirs(self._directory, exist_ok=True)
                if self._has_name:
                    os.rename(self._staging_path, self._path)
                else:  # Only with a directory's descriptor does os.link follow the source.
                    descriptor = self._file.fileno()
                    os.link(f"/proc/self/fd/{descriptor}", self._path, src_dir_fd=descriptor)
                os.fsync(self._file.fileno())
        except BaseException:
            with contextlib.suppress(OSError):
                os.remove(self._staging_path)
            raise
        _sync_directory(self._directory)
        if self._directory not in self._durable_directories:
            for ancestor in self._directory.parents:
                if (ancestor.stat().st_dev == self._directory.stat().st_dev
                        and os.access(ancestor, os.R_OK, effective_ids=True)):
                    _sync_directory(ancestor)
            self._durable_directories.add(self._directory)


def _open_unnamed_file(directory: str) -> int | None:
    """The kernel frees such a file when its process dies. NFS, for one, does not support it."""
    try:
        if os.path.exists("/proc/self/fd"):
            return os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o666)
    except OSError as error:
        if error.errno != errno.EOPNOTSUPP:
            raise
    return None


def _sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _read_mount_points(table_path: str) -> set[str]:
    """`table_path` has the format of fstab(5), and may be missing."""
    try:
        with io.FileIO(table_path) as file:  # An exiting interpreter has no `open`.
            rows = [line.split() for line in file.readall().splitlines()]
    except (FileNotFoundError, PermissionError):
        return set()
    fields = [row[1] for row in rows
              if len(row) > 1 and not row[0].startswith(b"#") and row[1].startswith(b"/")]
    return {os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), field))
            for field in fields}


def _check_mounted(directory: str) -> None:
    """Raises if /etc/fstab puts `directory` on a file system that is not mounted."""
    ancestors = Path(os.path.realpath(directory)).parents
    for mount_point in [os.path.realpath(path) for path in _read_mount_points(_FSTAB_PATH)]:
        if (mount_point != "/" and Path(mount_point) in ancestors
                and mount_point not in _read_mount_points("/proc/self/mounts")):
            raise OSError(errno.EIO, "cannot create the object store's directory, because "
                          f"{mount_point!r} of {_FSTAB_PATH} is not mounted", directory)


def _has_entries(directory: str) -> bool:
    """False if `directory` is missing, or is empty as an unmounted mount point is."""
    try:
        with os.scandir(directory) as entries:
            return any(True for _ in entries)
    except OSError as error:  # The calls that use the directory report any other error.
        return error.errno != errno.ENOENT


def _make_absence_error(directory: str, server_directory: str) -> OSError:
    return OSError(errno.EIO, "the object store's directory is missing or empty, although the "
                   "store is in use; mount its file system, or for a new store create "
                   f"{server_directory + '/.staging'!r}", directory)


def _check_io_thread(file_system: object) -> None:
    """Raises if a call of `file_system` would wait for a thread that no longer runs."""
    if isinstance(file_system, (CachingFileSystem, DirFileSystem)):
        _check_io_thread(file_system.fs)
    elif sys.is_finalizing() and getattr(file_system, "async_impl", False):
        raise OSError(errno.ECANCELED, "the interpreter's exit has stopped the I/O thread of the "
                      "object store; close the file earlier, such as in an atexit handler")


def _find_local_path(file_system: fsspec.AbstractFileSystem, path: str) -> str | None:
    if isinstance(file_system, CachingFileSystem):
        return _find_local_path(file_system.fs, path)
    if isinstance(file_system, DirFileSystem):
        return _find_local_path(file_system.fs, file_system._join(path))
    return path if isinstance(file_system, LocalFileSystem) else None


class FsspecObjectStore:
    """Keeps each object in one file of any fsspec file system."""

    layout: Layout | None = None
    _used_directories: frozenset[str] = frozenset()  # Those in which this store has seen entries.

    def __init__(self, url: str | os.PathLike[str], servers: Sequence[int] = (0,), *,
                 layout: Layout | None = None, **storage_options: Any) -> None:
        """`url` is a directory, or a format string whose path has {object} and optionally {server}.

        A new object gets one of `servers` at random. `storage_options` go to the file system.
        `layout` states what the objects of a file with several locations are.
        """
        if layout is not None and layout not in get_args(Layout):
            raise ValueError(f"layout must be 'copies' or 'concatenation', not {layout!r}")
        self.layout = layout
        if not servers:
            raise ValueError("servers must not be empty")
        self._servers = tuple(servers)
        # The program may have a transaction of its own on the cached instance.
        storage_options["skip_instance_cache"] = True
        self._opened_file_system, path = fsspec.core.url_to_fs(os.fspath(url), **storage_options)
        self._fork_count = get_fork_count()
        if "{object" not in path:
            directory = path.replace("{", "{{").replace("}", "}}")
            path = posixpath.join(directory, "{server}/{group:03x}/{object}")
        self._path_format: str = path
        self._get_path(Location(0, 0))  # Raises for a malformed format string.

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update({"_fork_count": get_fork_count()} | state)
        if "_file_system" in state:  # A pickle of 95d95ac.
            self._opened_file_system = vars(self).pop("_file_system")

    @property
    def _file_system(self) -> fsspec.AbstractFileSystem:
        """A forked child needs its own connections, and an asynchronous one its own thread."""
        _check_io_thread(self._opened_file_system)
        if self._fork_count != get_fork_count():
            self._opened_file_system = copy.deepcopy(self._opened_file_system)
            self._fork_count = get_fork_count()
        return self._opened_file_system

    def _get_path(self, location: Location) -> str:
        server, object_id = location
        return self._path_format.format(server=server, object=object_id, group=object_id % 4096)

    def _get_staging_directory(self, server: int) -> str:
        """It is in the deepest directory that does not depend on the object's id."""
        prefix = re.split(r"\{(?:object|group)", self._path_format)[0]
        return posixpath.join(posixpath.dirname(prefix).format(server=server), ".staging")

    def _get_local_directory(self, server: int) -> str:
        """Returns the directory of `server`. The store must be local."""
        staging_directory = _find_local_path(self._file_system, self._get_staging_directory(server))
        assert staging_directory is not None
        return posixpath.dirname(staging_directory)

    def _check_presence(self, servers: Sequence[int], locations: Sequence[Location] = ()) -> None:
        """Raises if a local store that is in use looks new, as it does before it is mounted.

        A writer will use one of `servers`, for a file that has `locations`. The root is the deepest
        directory that is the same for all objects.
        """
        prefix = re.split(r"\{(?:object|group|server)", self._path_format)[0]
        root = _find_local_path(self._file_system, posixpath.dirname(prefix).format())
        if root is None:
            return
        # Another thread can create the directories, and record them, after a check of this one.
        used_directories = self._used_directories
        for directory in map(self._get_local_directory, servers):
            if os.path.isdir(f"{directory}/.staging") or _has_entries(directory):
                self._used_directories |= {root, directory}
                return
            if directory in used_directories:
                raise _make_absence_error(directory, directory)
        if _has_entries(root):
            self._used_directories |= {root}
        elif root in used_directories:
            raise _make_absence_error(root, directory)
        directories = [self._get_local_directory(server) for server, _ in locations]
        if directories and not any(map(_has_entries, directories)):
            raise _make_absence_error(directories[0], directory)

    def read_range(self, location: Location, start: int, end: int) -> bytes:
        path = self._get_path(location)
        if start == 0 and isinstance(self._file_system, ArrowFSWrapper):  # Its cat_file would fail.
            with self._file_system.open(path) as file:
                return file.read(end)
        fill_object_cache(self._file_system, path)
        data = self._file_system.cat_file(path, start=start, end=end)
        if len(data) < end - start and fill_object_cache(self._file_system, path, checks_size=True):
            return self._file_system.cat_file(path, start=start, end=end)
        return data

    def get_size(self, location: Location) -> int:
        return self._file_system.size(self._get_path(location))

    def create_object(self) -> tuple[Location, ObjectWriter]:
        # Among billions of random 63-bit ids, some are equal.
        while True:
            location = Location(secrets.choice(self._servers), secrets.randbits(63))
            path = self._get_path(location)
            if not self._file_system.exists(path):
                break
        if local_path := _find_local_path(self._file_system, path):
            self._check_presence([location.server])
            directory = self._get_local_directory(location.server)
            writer = _SyncingWriter(local_path, f"{directory}/.staging/{location.object}")
            if directory not in self._used_directories:
                self._check_presence([location.server])  # Records the new directories.
            return location, writer
        self._file_system.makedirs(posixpath.dirname(path), exist_ok=True)
        return location, self._file_system.open(path, "wb", autocommit=True)

    def delete_object(self, location: Location) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._file_system.rm_file(self._get_path(location))
