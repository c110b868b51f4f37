"""The iterators of list and walk. Unlike generators, they do not end normally after an error."""

from __future__ import annotations

import contextlib
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any


class _PageBuffer:
    def __init__(self, read_page: Callable[[], Any]) -> None:
        self._read_page: Callable[[], Any] | None = read_page  # None during and after a last read.
        self._reversed_items: list[Any] = []
        self._is_complete = False
        self._error: OSError | None = None

    @contextlib.contextmanager
    def _start_read(self) -> Iterator[Any]:
        """Yields the result of `read_page`. The block passes the page to _store_page."""
        read_page, self._read_page = self._read_page, None
        if read_page is None:
            raise self._error or ValueError("the scan was interrupted, or is reading a page")
        try:
            yield read_page()
        except OSError as error:
            self._error = error
            raise
        if not self._is_complete:
            self._read_page = read_page

    def _store_page(self, page: list[Any]) -> None:
        self._reversed_items = page[::-1]
        self._is_complete = not page

    def close(self) -> None:
        self._read_page = None
        self._store_page([])


class ScanIterator(_PageBuffer, Iterator[Any]):
    def __next__(self) -> Any:
        while not self._reversed_items:
            if self._is_complete:
                raise StopIteration
            with self._start_read() as page:
                self._store_page(page)
        return self._reversed_items.pop()


class AsyncScanIterator(_PageBuffer, AsyncIterator[Any]):
    async def __anext__(self) -> Any:
        while not self._reversed_items:
            if self._is_complete:
                raise StopAsyncIteration
            with self._start_read() as page:
                self._store_page(await page)
        return self._reversed_items.pop()

    async def aclose(self) -> None:
        self.close()
