"""The iterators of `watch_directory`. After an exception, they continue where they were."""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Awaitable, Callable, Generator, Iterator
from typing import Any

from ridgeway._types import Change, ChangeBatch


class _ListingSchedule:
    """Each call waits for an interval first, so calls that are cancelled early would never list."""

    def __init__(self, interval_s: float, timeout: float | None) -> None:
        self._interval_s = interval_s
        self._timeout = timeout
        self._waiting_since: float | None = None  # The start of the first call without a result.

    def list_timeouts(self) -> Iterator[float | None]:
        """Yields the timeout of each call of one step. A call with the timeout 0 lists at once."""
        if (self._waiting_since is not None
                and time.monotonic() - self._waiting_since >= self._interval_s):
            yield 0
        if self._waiting_since is None:
            self._waiting_since = time.monotonic()
        yield self._timeout

    def record_listing(self) -> None:
        self._waiting_since = None


class Watch:
    """`read_batch` takes a cursor, which is empty for the first listing, and a timeout."""

    def __init__(self, read_batch: Callable[[bytes, float | None], ChangeBatch], interval_s: float,
                 timeout: float | None) -> None:
        self._schedule = _ListingSchedule(interval_s, timeout)
        self._read_batch = read_batch
        self._changes: deque[Change] = deque()
        self._cursor = read_batch(b"", timeout).cursor

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Change:
        for timeout in () if self._changes else self._schedule.list_timeouts():
            changes, cursor = self._read_batch(self._cursor, timeout)
            self._changes, self._cursor = deque(changes), cursor
            self._schedule.record_listing()
            if changes:
                break
        if not self._changes:
            raise StopIteration
        return self._changes.popleft()


class AsyncWatch:
    """Awaiting it takes the first listing. Otherwise the first iteration does."""

    def __init__(self, read_batch: Callable[[bytes, float | None], Awaitable[ChangeBatch]],
                 interval_s: float, timeout: float | None) -> None:
        self._schedule = _ListingSchedule(interval_s, timeout)
        self._timeout = timeout
        self._read_batch = read_batch
        self._changes: deque[Change] = deque()
        self._cursor = b""

    async def _start(self) -> AsyncWatch:
        if not self._cursor:
            self._cursor = (await self._read_batch(b"", self._timeout)).cursor
        return self

    def __await__(self) -> Generator[Any, None, AsyncWatch]:
        return self._start().__await__()

    def __aiter__(self) -> AsyncWatch:
        return self

    async def __anext__(self) -> Change:
        await self._start()
        for timeout in () if self._changes else self._schedule.list_timeouts():
            changes, cursor = await self._read_batch(self._cursor, timeout)
            self._changes, self._cursor = deque(changes), cursor
            self._schedule.record_listing()
            if changes:
                break
        if not self._changes:
            raise StopAsyncIteration
        return self._changes.popleft()
