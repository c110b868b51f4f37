"""The iterators of `watch_directory`. After an exception, they continue where they were."""

from __future__ import annotations

from collections import deque
from collections.abc import Awaitable, Callable, Generator
from typing import Any

from ridgeway._types import Change, ChangeBatch


class Watch:
    """`read_batch` takes a cursor, which is empty for the first listing."""

    def __init__(self, read_batch: Callable[[bytes], ChangeBatch]) -> None:
        self._read_batch = read_batch
        self._changes: deque[Change] = deque()
        self._cursor = read_batch(b"").cursor

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Change:
        if not self._changes:
            changes, cursor = self._read_batch(self._cursor)
            self._changes, self._cursor = deque(changes), cursor
        if not self._changes:
            raise StopIteration
        return self._changes.popleft()


class AsyncWatch:
    """Awaiting it takes the first listing. Otherwise the first iteration does."""

    def __init__(self, read_batch: Callable[[bytes], Awaitable[ChangeBatch]]) -> None:
        self._read_batch = read_batch
        self._changes: deque[Change] = deque()
        self._cursor = b""

    async def _start(self) -> AsyncWatch:
        if not self._cursor:
            self._cursor = (await self._read_batch(b"")).cursor
        return self

    def __await__(self) -> Generator[Any, None, AsyncWatch]:
        return self._start().__await__()

    def __aiter__(self) -> AsyncWatch:
        return self

    async def __anext__(self) -> Change:
        await self._start()
        if not self._changes:
            changes, cursor = await self._read_batch(self._cursor)
            self._changes, self._cursor = deque(changes), cursor
        if not self._changes:
            raise StopAsyncIteration
        return self._changes.popleft()
