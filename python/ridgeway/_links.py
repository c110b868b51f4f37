"""Reads that follow symbolic links, for the fsspec file system."""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator
from typing import TypeVar

from ridgeway import Client, Entry
from ridgeway._errors import is_refusal

Item = TypeVar("Item")


class LinkFollower:
    """A path without a link costs no further request, unless it fails with NotADirectoryError."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def look_up_link(self, path: str) -> Entry:
        """Follows the links of all components but the last, as lstat does."""
        try:
            return self._client.lookup(path)
        except NotADirectoryError as error:
            if not is_refusal(error):
                raise
        parent, _, name = path.rpartition("/")
        return self._client.lookup(f"{self._client.resolve_path(parent + '/')}/{name}")

    def follow_link(self, path: str, entry: Entry) -> Entry:
        """`entry` is the result of look_up_link(path)."""
        while entry._has_attributes and entry.link_target is not None:
            entry = self._client.lookup(self._client.resolve_path(path))
        return entry

    def lookup(self, path: str) -> Entry:
        return self.follow_link(path, self.look_up_link(path))

    def resolve_path(self, path: str) -> str:
        return self._client.resolve_path(path)

    def list(self, path: str, prefix: str = "") -> Iterator[Entry]:
        return self.scan_directory(path, functools.partial(self._client.list, prefix=prefix)
                                   if prefix else self._client.list)

    def scan_directory(self, path: str, scan: Callable[[str], Iterator[Item]]) -> Iterator[Item]:
        """Returns scan(path), or the scan of the directory to which its links lead."""
        try:
            items = scan(path)
            return itertools.chain(tuple(itertools.islice(items, 1)), items)
        except NotADirectoryError as error:
            if not is_refusal(error):
                raise
        return scan(self._client.resolve_path(path))
