"""Frees the objects of writers that died, or got no reply, before they had published them.

Each server of an FsspecObjectStore has a directory `.staging`, with these files:

  OBJECT                           The bytes of an object that is not at its location yet.
  CLUSTER-SERVER-OBJECT.pending    The staging entry of an object at its location. Its writer checks
                                   it before the publication, and removes it afterwards.
  CLUSTER-SERVER-OBJECT.abandoned  Replaces a staging entry that a collector has removed.

In a local store, a writer holds a shared `flock` of its object from before that check until the end
of the publication. A collector tests the lock after it has removed the entry. So either the check
fails, or the collector waits for the writer.
"""

from __future__ import annotations

import contextlib
import datetime
import errno
import fcntl
import io
import os
import posixpath
import re
import time
from collections.abc import Iterator

from ridgeway import Client, Location
from ridgeway._errors import mark_refusal
from ridgeway.object_store import FsspecObjectStore, _find_local_path

__all__ = ["free_abandoned_objects"]

_ENTRY_PATTERN = re.compile(r"(\d+)-(\d+)-(\d+)\.(pending|abandoned)")
_CANDIDATE_PATH = "/.abandoned-objects"
_MAX_LOCATION_COUNT = 1024

# The object is missing, or this process can test no lock of it.
_UNLOCKED_ERRNOS = (errno.ENOENT, errno.EACCES, errno.EBADF, errno.ENOLCK, errno.ENOSYS,
                    errno.EOPNOTSUPP)


def _get_cluster_id(client: Client) -> int:
    if client._get_confirmed_cluster() is None:
        with contextlib.suppress(PermissionError):
            client.lookup("/")
    cluster = client._get_confirmed_cluster()
    assert cluster is not None
    return cluster[0]


def _create_empty_file(store: FsspecObjectStore, path: str) -> None:
    if local_path := _find_local_path(store._file_system, path):
        os.makedirs(os.path.dirname(local_path), exist_ok=True)
        io.FileIO(local_path, "wb").close()  # An exiting interpreter has no `open`.
    else:
        store._file_system.makedirs(posixpath.dirname(path), exist_ok=True)
        store._file_system.open(path, "wb", autocommit=True).close()


def _remove_file(store: FsspecObjectStore, path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        store._file_system.rm_file(path)


@contextlib.contextmanager
def _lock_object(store: FsspecObjectStore, location: Location) -> Iterator[None]:
    """Has no effect in a store without locks."""
    with contextlib.ExitStack() as stack:
        if local_path := _find_local_path(store._file_system, store._get_path(location)):
            with contextlib.suppress(OSError):
                fcntl.flock(stack.enter_context(io.FileIO(local_path)), fcntl.LOCK_SH)
        yield


def _is_object_locked(store: FsspecObjectStore, location: Location) -> bool:
    if local_path := _find_local_path(store._file_system, store._get_path(location)):
        mode = "r+" if os.access(local_path, os.W_OK) else "r"  # NFS needs the first for this lock.
        try:
            with io.FileIO(local_path, mode) as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            if error.errno not in _UNLOCKED_ERRNOS:
                return True
    return False


class StagingEntry:
    """Lets a collector find one new object until a file is known to have it."""

    def __init__(self, store: FsspecObjectStore, client: Client, location: Location) -> None:
        self._store = store
        self._location = location
        server, object_id = location
        self._path = posixpath.join(store._get_staging_directory(server),
                                    f"{_get_cluster_id(client)}-{server}-{object_id}.pending")
        _create_empty_file(store, self._path)

    def remove(self) -> None:
        _remove_file(self._store, self._path)

    @contextlib.contextmanager
    def guard_publication(self) -> Iterator[None]:
        """The block must give the object to a file, or raise."""
        with _lock_object(self._store, self._location):
            if not self._exists():
                raise mark_refusal(OSError(errno.ECANCELED, "the object's staging entry has been "
                                           "removed, so the file was not written", self._path))
            yield
        # If it still exists, any sweep that decides on the object starts after the publication.
        if not self._exists():
            raise OSError(errno.EIO, "the object's staging entry was removed during its "
                          "publication, so the file may lose its data; write it again", self._path)
        with contextlib.suppress(OSError):  # A collector removes it later.
            self.remove()

    def _exists(self) -> bool:
        try:
            self._store._file_system.info(self._path)
        except FileNotFoundError:  # The method `exists` would hide all other errors.
            return False
        return True


def _list_old_files(store: FsspecObjectStore, server: int, min_age_s: float) -> Iterator[str]:
    file_system, directory = store._file_system, store._get_staging_directory(server)
    file_system.invalidate_cache()
    try:
        paths = file_system.ls(directory, detail=False)
    except FileNotFoundError:
        return
    file_system.invalidate_cache()
    for path in paths:
        try:
            modified = file_system.modified(path)
        except FileNotFoundError:
            continue
        modified = modified.replace(tzinfo=modified.tzinfo or datetime.timezone.utc)
        if min_age_s == 0 or time.time() - modified.timestamp() >= min_age_s:
            yield posixpath.join(directory, posixpath.basename(path))


def free_abandoned_objects(client: Client, store: FsspecObjectStore, min_age_s: float) -> int:
    """Handles the staging files of the store's `servers` that are at least `min_age_s` old.

    Their writers, if they are still running, fail at `close`. A staged object is deleted. A staging
    entry is marked as abandoned, and a call at least `min_age_s` later makes its object a candidate
    of `ridgeway garbage sweep`, which queues it unless a file has it. So the garbage queue must be
    on, and `client` needs the admin role. Returns the number of deleted objects and candidates.

    In a local store, it skips an object whose publication is in progress.
    """
    if not min_age_s >= 0:
        raise ValueError(f"min_age_s must not be negative, but is {min_age_s}")
    cluster_id = _get_cluster_id(client)
    paths = {path for server in store._servers
             for path in _list_old_files(store, server, min_age_s)}
    deleted_count = 0
    candidates: list[tuple[Location, str]] = []
    for path in sorted(paths):
        name = posixpath.basename(path)
        match = _ENTRY_PATTERN.fullmatch(name)
        stem = posixpath.splitext(path)[0]
        if name.isdecimal():
            _remove_file(store, path)
            deleted_count += 1
        elif match is None or int(match[1]) != cluster_id:
            continue
        elif _is_object_locked(store, location := Location(int(match[2]), int(match[3]))):
            continue
        elif match[4] == "pending":
            _create_empty_file(store, f"{stem}.abandoned")
            _remove_file(store, path)
        elif f"{stem}.pending" not in paths:  # Otherwise the previous call was interrupted.
            candidates.append((location, path))
    for start in range(0, len(candidates), _MAX_LOCATION_COUNT):
        batch = candidates[start:start + _MAX_LOCATION_COUNT]
        client.create(_CANDIDATE_PATH, locations=[location for location, _ in batch], replace=True,
                      shared=True)
        with contextlib.suppress(FileNotFoundError):  # Another collector was faster.
            client.delete(_CANDIDATE_PATH)
        for _, path in batch:
            _remove_file(store, path)
    return deleted_count + len(candidates)
