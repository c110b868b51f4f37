"""The blocking client."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from typing import Any, List

from ridgeway import _native
from ridgeway._base_client import BaseClient
from ridgeway._native import Entry
from ridgeway._scans import ScanIterator
from ridgeway._types import (Change, ChangeBatch, DiskUsage, FileUpdate, GarbageBatch,
                             LayoutArgument, Locations, NewFile, Page, Part, Path, Quota,
                             Statistics, TrashedTree, UserAttributes)
from ridgeway._watches import Watch


class Client(BaseClient[_native.BlockingBackend]):
    """Thread-safe, usable after fork, and picklable. A call releases the GIL while it waits.

    An operation is retried until the timeout, and a write is never applied twice. A write that
    KeyboardInterrupt abandons may still be applied.
    """

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _get_backend(self, connection: _native.BlockingBackend) -> _native.Backend:
        return connection

    def _open_connection(self) -> _native.BlockingBackend:
        return _native.BlockingBackend(self._config)

    def lookup(self, path: Path, max_staleness: float | None = None) -> Entry:
        """Linearizable, unless `max_staleness` allows a cached result of that many seconds."""
        return self._get_connection().lookup(path, max_staleness or 0)

    def lookup_many(self, paths: Iterable[Path],
                    max_staleness: float | None = None) -> List[Entry | None]:
        """Returns the entries in the order of `paths`, with None for a path that does not exist."""
        return self._get_connection().lookup_many(paths, max_staleness or 0)

    def create(self, path: Path, size: int | None = None, locations: Locations = None,
               mtime_ns: int | None = None, replace: bool = False, *,
               if_version: int | None = None, mode: int | None = None, uid: int | None = None,
               gid: int | None = None, user_attributes: UserAttributes = None,
               layout: LayoutArgument = None, link_target: Path | None = None,
               shared: bool = False) -> Entry:
        """Creates a file in an existing directory. Only `replace` accepts an existing file.

        With `if_version`, the replaced file must exist and have that version.
        """
        return self._get_connection().create(
            path, size, locations, mtime_ns, replace, if_version,
            (mode, uid, gid, user_attributes, layout, link_target, shared or None))

    def create_symlink(self, path: Path, target: Path, replace: bool = False) -> Entry:
        """Creates a file whose `link_target` is `target`, which need not exist."""
        return self.create(path, replace=replace, link_target=os.fspath(target))

    def resolve_path(self, path: Path) -> Any:
        """Follows all symbolic links of `path`, and returns the path of the existing entry.

        No other method follows a link. The result is bytes if `path` is, and otherwise str.
        """
        return self._get_connection().resolve_path(path)

    def create_many(self, files: Iterable[NewFile]) -> List[Entry | OSError]:
        """Creates independent files, each a path, (path, size) or (path, size, locations).

        An item may also be a path and a dict of the arguments of `create`.
        Returns each file's entry or error, in order; an item's error is not raised.
        """
        return self._get_connection().create_many(files)

    def mkdir(self, path: Path, parents: bool = False, exist_ok: bool = False,
              mtime_ns: int | None = None, *, mode: int | None = None, uid: int | None = None,
              gid: int | None = None, user_attributes: UserAttributes = None) -> Entry:
        """Creates a directory. `exist_ok` accepts an existing directory, but not a file."""
        return self._get_connection().mkdir(path, parents, exist_ok, mtime_ns,
                                            (mode, uid, gid, user_attributes))

    def update(self, path: Path, size: int | None = None, locations: Locations = None,
               mtime_ns: int | None = None, if_version: int | None = None, *,
               mode: int | None = None, uid: int | None = None, gid: int | None = None,
               user_attributes: UserAttributes = None, layout: LayoutArgument = None,
               link_target: Path | None = None, shared: bool = False) -> Entry:
        """Changes an entry and raises its version. A size, locations or attribute of None is kept.

        `user_attributes` replace all earlier ones. `shared` sets `is_shared`, which nothing clears.
        """
        return self._get_connection().update(
            path, size, locations, mtime_ns, if_version,
            (mode, uid, gid, user_attributes, layout, link_target, shared or None))

    def update_many(self, updates: Iterable[FileUpdate]) -> List[Entry | OSError]:
        """Changes independent files. Each item is a path and a dict of the arguments of `update`.

        Returns each file's entry or error, in order; an item's error is not raised.
        """
        return self._get_connection().update_many(updates)

    def rename(self, source: Path, destination: Path, replace: bool = False,
               if_version: int | None = None) -> Entry | None:
        """Moves a file or directory atomically, and returns the entry that it replaced."""
        return self._get_connection().rename(source, destination, replace, if_version)

    def delete(self, path: Path, if_version: int | None = None) -> Entry:
        """Deletes a file, and returns its last entry.

        The caller may free its data only if the garbage queue is off and the file is not shared.
        """
        return self._get_connection().delete(path, if_version)

    def delete_many(self, paths: Iterable[Path]) -> List[Entry | OSError]:
        """Deletes independent files, and returns each one's entry or error, in order."""
        return self._get_connection().delete_many(paths)

    def rmdir(self, path: Path) -> None:
        """Removes an empty directory."""
        self._get_connection().rmdir(path)

    def remove_tree(self, path: Path, permanent: bool = False) -> None:
        """Removes a directory with everything below it, atomically.

        Unless the removal is `permanent`, the tree goes to the trash, for up to 24 hours.
        """
        self._get_connection().remove_tree(path, permanent)

    def list_trash(self) -> List[TrashedTree]:
        """Returns the trees in the trash whose paths the credential may read, oldest first."""
        return self._get_connection().list_trash()

    def restore_trash(self, trash_id: str, destination: Path | None = None) -> None:
        """Moves a tree out of the trash atomically, by default to its former path."""
        self._get_connection().restore_trash(trash_id, destination)

    def purge_trash(self, trash_id: str) -> None:
        """Removes a tree from the trash permanently."""
        self._get_connection().purge_trash(trash_id)

    def list(self, path: Path, limit: int | None = None, *, part: Part = None,
             prefix: Path | None = None, sort: bool = False) -> Iterator[Entry]:
        """Lazily yields up to `limit` children, each with its `name`, in no particular order.

        `part` is (index, count), and selects one of `count` disjoint sets. Each name starts with
        `prefix`. With `sort`, all are read first, and yielded in the bytewise order of their names.
        """
        scan = _native.start_list(self._get_connection(), path, limit, part, prefix, sort)
        return ScanIterator(scan.read_page)

    def list_page(self, path: Path, cursor: bytes | None = None, limit: int = 1000,
                  part: Part = None, prefix: Path | None = None) -> Page:
        """Returns the next children. Any client of the cluster can continue from their cursor."""
        return self._get_connection().list_page(path, cursor, limit, part, prefix)

    def walk(self, path: Path, server: int | None = None, *, part: Part = None,
             sort: bool = False) -> Iterator[tuple[Any, Entry]]:
        """Lazily yields (path, entry) for everything below `path`, in no particular order.

        With `server`, yields only the files that have a location on that storage server. The paths
        are bytes if `path` is, and otherwise str. `part` divides the children of `path` as for
        `list`, and `sort` orders the paths.
        """
        scan = _native.start_walk(self._get_connection(), path, server, part, sort)
        return ScanIterator(scan.read_page)

    def get_disk_usage(self, path: Path) -> DiskUsage:
        """Counts everything below a directory, on the shards."""
        return self._get_connection().get_disk_usage(path)

    def seal_tree(self, path: Path) -> int:
        """Makes a directory and all below it read-only, and returns the id of its seal."""
        return self._get_connection().seal_tree(path)

    def unseal_tree(self, path: Path) -> None:
        """Removes the seal of a directory, if it has one."""
        self._get_connection().unseal_tree(path)

    def get_seal(self, path: Path) -> int | None:
        """Returns the id of the seal of `path` or of one of its ancestors."""
        return self._get_connection().get_seal(path)

    def clone_tree(self, source: Path, destination: Path) -> DiskUsage:
        """Copies a sealed directory atomically, without its data. The files of both become shared.

        The timeout applies to each request. Returns the totals of the copy.
        """
        return self._get_connection().clone_tree(source, destination)

    def set_quota(self, path: Path, entries: int | None = None, bytes: int | None = None) -> Quota:
        """Limits all that is below a directory. A limit of None is kept. Needs the admin role."""
        return self._get_connection().set_quota(path, entries, bytes)

    def get_quota(self, path: Path) -> Quota | None:
        """Returns None if the directory has no quota of its own."""
        return self._get_connection().get_quota(path)

    def clear_quota(self, path: Path) -> None:
        """Removes both limits of a directory, if it has any. Needs the admin role."""
        self._get_connection().clear_quota(path)

    def read_garbage(self, limit: int = 1000) -> GarbageBatch:
        """Returns up to `limit` locations to free; none if none is verified. Needs the admin role.

        Any reader may get them again until the batch is acknowledged.
        """
        return self._get_connection().read_garbage(limit)

    def acknowledge_garbage(self, batch: GarbageBatch) -> None:
        """Removes the locations of `batch` from the garbage queue. Safe to repeat."""
        self._get_connection().acknowledge_garbage(batch.receipt)

    def get_change_cursor(self) -> bytes:
        """Returns the present position of the change feed. Needs the admin role."""
        return _native.get_change_cursor(self._get_connection())

    def read_changes(self, cursor: bytes | str, path: Path = "/", timeout: float = 5.0,
                     limit: int = 10_000) -> ChangeBatch:
        """Returns up to `limit` changes after `cursor` that concern `path`. Needs the admin role.

        Waits `timeout` seconds for the first. Raises CursorExpiredError if any would be missing.
        """
        return _native.read_changes(self._get_connection(), cursor, path, timeout, limit)

    def watch_directory(self, path: Path, interval_s: float = 1.0,
                        timeout: float | None = None) -> Iterator[Change]:
        """Lists a directory of up to 1,000 children now, and yields how later listings differ.

        The iteration ends when it has waited `timeout` seconds for a change.
        """
        return Watch(lambda cursor, call_timeout: _native.watch_directory(
            self._get_connection(), path, cursor, interval_s, call_timeout), interval_s, timeout)

    def get_statistics(self) -> Statistics:
        """Returns the counts of requests, retries and redirects."""
        return self._get_connection().get_statistics()
