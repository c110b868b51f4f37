"""The asyncio client."""

from __future__ import annotations

import asyncio
import os
import threading
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Any, List

from ridgeway import _native
from ridgeway._base_client import BaseClient
from ridgeway._native import AsyncBackend, Entry
from ridgeway._scans import AsyncScanIterator
from ridgeway._types import (ChangeBatch, DiskUsage, FileUpdate, GarbageBatch, LayoutArgument,
                             Locations, NewFile, Page, Part, Path, Quota, Statistics, TrashedTree,
                             UserAttributes)
from ridgeway._watches import AsyncWatch


class _Connection:
    """Resolves futures with a backend's outcomes. It is tied to an event loop only while busy."""

    def __init__(self, config: _native.Config) -> None:
        self.backend = AsyncBackend(config)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._futures: dict[int, asyncio.Future[Any]] = {}
        self._outcomes: deque[tuple[int, Any, BaseException | None]] = deque()
        self._lock = threading.RLock()  # Orders the event loops of different threads.

    async def run_operation(self, start: Callable[..., int], *arguments: Any) -> Any:
        loop = asyncio.get_running_loop()
        with self._lock:
            if self._futures and loop is not self._loop:
                self._cancel_abandoned_operations()
            token = start(*arguments)
            if not self._futures:
                self._loop = loop
                loop.add_reader(self.backend.fileno(), self._resolve_futures)
            future = self._futures[token] = loop.create_future()
        try:
            return await future
        finally:
            with self._lock:
                self.backend.cancel(token)
                self._futures.pop(token, None)
                if not self._futures:
                    loop.remove_reader(self.backend.fileno())

    def _cancel_abandoned_operations(self) -> None:
        """Raises unless the event loop of the pending operations is closed."""
        if self._loop is None or not self._loop.is_closed():
            raise RuntimeError("the AsyncClient has pending operations on another event loop")
        futures, self._futures = self._futures, {}
        for token in futures:
            self.backend.cancel(token)

    def iterate_scan(self, scan: _native.Scan) -> AsyncIterator[Any]:
        return AsyncScanIterator(lambda: self.run_operation(scan.read_page))

    def _resolve_futures(self) -> None:
        try:
            self.backend.take_outcomes(self._outcomes.append)
            while self._outcomes:
                self._resolve_future(*self._outcomes[0])
                self._outcomes.popleft()
        except BaseException:  # From a signal handler. The loop may run again.
            asyncio.get_running_loop().call_soon(self._resolve_futures)
            raise

    def _resolve_future(self, token: int, result: Any, error: BaseException | None) -> None:
        future = self._futures.get(token)
        if future is None or future.done():
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(error)


class AsyncClient(BaseClient[_Connection]):
    """The operations of Client as coroutines, for one event loop at a time.

    A write whose task is cancelled may still be applied.
    """

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def _get_backend(self, connection: _Connection) -> _native.Backend:
        return connection.backend

    def _open_connection(self) -> _Connection:
        return _Connection(self._config)

    async def _run_operation(self, method: Callable[..., int], *arguments: Any) -> Any:
        connection = self._get_connection()
        return await connection.run_operation(method, connection.backend, *arguments)

    async def lookup(self, path: Path, max_staleness: float | None = None) -> Entry:
        return await self._run_operation(AsyncBackend.lookup, path, max_staleness or 0)

    async def lookup_many(self, paths: Iterable[Path],
                          max_staleness: float | None = None) -> List[Entry | None]:
        return await self._run_operation(AsyncBackend.lookup_many, paths, max_staleness or 0)

    async def create(self, path: Path, size: int | None = None, locations: Locations = None,
                     mtime_ns: int | None = None, replace: bool = False, *,
                     if_version: int | None = None, mode: int | None = None, uid: int | None = None,
                     gid: int | None = None, user_attributes: UserAttributes = None,
                     layout: LayoutArgument = None, link_target: Path | None = None,
                     shared: bool = False) -> Entry:
        return await self._run_operation(
            AsyncBackend.create, path, size, locations, mtime_ns, replace, if_version,
            (mode, uid, gid, user_attributes, layout, link_target, shared or None))

    async def create_symlink(self, path: Path, target: Path, replace: bool = False) -> Entry:
        return await self.create(path, replace=replace, link_target=os.fspath(target))

    async def resolve_path(self, path: Path) -> Any:
        return await self._run_operation(AsyncBackend.resolve_path, path)

    async def create_many(self, files: Iterable[NewFile]) -> List[Entry | OSError]:
        return await self._run_operation(AsyncBackend.create_many, files)

    async def mkdir(self, path: Path, parents: bool = False, exist_ok: bool = False,
                    mtime_ns: int | None = None, *, mode: int | None = None, uid: int | None = None,
                    gid: int | None = None, user_attributes: UserAttributes = None) -> Entry:
        return await self._run_operation(AsyncBackend.mkdir, path, parents, exist_ok, mtime_ns,
                                         (mode, uid, gid, user_attributes))

    async def update(self, path: Path, size: int | None = None, locations: Locations = None,
                     mtime_ns: int | None = None, if_version: int | None = None, *,
                     mode: int | None = None, uid: int | None = None, gid: int | None = None,
                     user_attributes: UserAttributes = None, layout: LayoutArgument = None,
                     link_target: Path | None = None, shared: bool = False) -> Entry:
        return await self._run_operation(
            AsyncBackend.update, path, size, locations, mtime_ns, if_version,
            (mode, uid, gid, user_attributes, layout, link_target, shared or None))

    async def update_many(self, updates: Iterable[FileUpdate]) -> List[Entry | OSError]:
        return await self._run_operation(AsyncBackend.update_many, updates)

    async def rename(self, source: Path, destination: Path, replace: bool = False,
                     if_version: int | None = None) -> Entry | None:
        return await self._run_operation(AsyncBackend.rename, source, destination, replace,
                                         if_version)

    async def delete(self, path: Path, if_version: int | None = None) -> Entry:
        return await self._run_operation(AsyncBackend.delete, path, if_version)

    async def delete_many(self, paths: Iterable[Path]) -> List[Entry | OSError]:
        return await self._run_operation(AsyncBackend.delete_many, paths)

    async def rmdir(self, path: Path) -> None:
        await self._run_operation(AsyncBackend.rmdir, path)

    async def remove_tree(self, path: Path, permanent: bool = False) -> None:
        await self._run_operation(AsyncBackend.remove_tree, path, permanent)

    async def list_trash(self) -> List[TrashedTree]:
        return await self._run_operation(AsyncBackend.list_trash)

    async def restore_trash(self, trash_id: str, destination: Path | None = None) -> None:
        await self._run_operation(AsyncBackend.restore_trash, trash_id, destination)

    async def purge_trash(self, trash_id: str) -> None:
        await self._run_operation(AsyncBackend.purge_trash, trash_id)

    def list(self, path: Path, limit: int | None = None, *, part: Part = None,
             prefix: Path | None = None, sort: bool = False) -> AsyncIterator[Entry]:
        connection = self._get_connection()
        return connection.iterate_scan(
            _native.start_list(connection.backend, path, limit, part, prefix, sort))

    async def list_page(self, path: Path, cursor: bytes | None = None, limit: int = 1000,
                        part: Part = None, prefix: Path | None = None) -> Page:
        return await self._run_operation(AsyncBackend.list_page, path, cursor, limit, part, prefix)

    def walk(self, path: Path, server: int | None = None, *, part: Part = None,
             sort: bool = False) -> AsyncIterator[tuple[Any, Entry]]:
        connection = self._get_connection()
        return connection.iterate_scan(
            _native.start_walk(connection.backend, path, server, part, sort))

    async def get_disk_usage(self, path: Path) -> DiskUsage:
        return await self._run_operation(AsyncBackend.get_disk_usage, path)

    async def seal_tree(self, path: Path) -> int:
        return await self._run_operation(AsyncBackend.seal_tree, path)

    async def unseal_tree(self, path: Path) -> None:
        await self._run_operation(AsyncBackend.unseal_tree, path)

    async def get_seal(self, path: Path) -> int | None:
        return await self._run_operation(AsyncBackend.get_seal, path)

    async def clone_tree(self, source: Path, destination: Path) -> DiskUsage:
        return await self._run_operation(AsyncBackend.clone_tree, source, destination)

    async def set_quota(self, path: Path, entries: int | None = None,
                        bytes: int | None = None) -> Quota:
        return await self._run_operation(AsyncBackend.set_quota, path, entries, bytes)

    async def get_quota(self, path: Path) -> Quota | None:
        return await self._run_operation(AsyncBackend.get_quota, path)

    async def clear_quota(self, path: Path) -> None:
        await self._run_operation(AsyncBackend.clear_quota, path)

    async def read_garbage(self, limit: int = 1000) -> GarbageBatch:
        return await self._run_operation(AsyncBackend.read_garbage, limit)

    async def acknowledge_garbage(self, batch: GarbageBatch) -> None:
        await self._run_operation(AsyncBackend.acknowledge_garbage, batch.receipt)

    async def get_change_cursor(self) -> bytes:
        return await self._run_operation(_native.get_change_cursor)

    async def read_changes(self, cursor: bytes | str, path: Path = "/", timeout: float = 5.0,
                           limit: int = 10_000) -> ChangeBatch:
        return await self._run_operation(_native.read_changes, cursor, path, timeout, limit)

    def watch_directory(self, path: Path, interval_s: float = 1.0,
                        timeout: float | None = None) -> AsyncWatch:
        """Await the result to take the first listing before the iteration starts."""
        return AsyncWatch(lambda cursor, call_timeout: self._run_operation(
            _native.watch_directory, path, cursor, interval_s, call_timeout), interval_s, timeout)

    async def get_statistics(self) -> Statistics:
        return await self._run_operation(AsyncBackend.get_statistics)
