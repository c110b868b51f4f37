"""Reads and writes that follow symbolic links, for the fsspec file system."""

from __future__ import annotations

import contextlib
import functools
import itertools
import posixpath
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
        if not prefix:
            return self.scan_directory(path, self._client.list)
        return self.scan_directory(path, functools.partial(self._client.list, prefix=prefix))

    def scan_directory(self, path: str, scan: Callable[[str], Iterator[Item]]) -> Iterator[Item]:
        """Returns scan(path), or the scan of the directory to which its links lead."""
        try:
            items = scan(path)
            return itertools.chain(tuple(itertools.islice(items, 1)), items)
        except NotADirectoryError as error:
            if not is_refusal(error):
                raise
        return scan(self._client.resolve_path(path))

    def resolve_written_path(self, path: str, is_exclusive: bool) -> tuple[str, Entry | None]:
        """Returns the path that open(2) would write, and its entry if that is known to exist."""
        try:
            entry = self._client.lookup(path)
        except NotADirectoryError:
            parent, name = posixpath.split(path)
            with contextlib.suppress(NotADirectoryError):
                if (resolved := self._resolve_new_path(parent)) != parent:
                    return self.resolve_written_path(posixpath.join(resolved, name), is_exclusive)
            return path, None
        except OSError:  # `close` reports a lasting error. A finalizer then replaces no data.
            return path, None
        if is_exclusive or entry.link_target is None:
            return path, entry
        return self.resolve_written_path(self._resolve_new_path(path), is_exclusive)

    def _resolve_new_path(self, path: str) -> str:
        """As resolve_path, but the last components of the result may be missing."""
        with contextlib.suppress(FileNotFoundError):
            return self._client.resolve_path(path)
        parent, name = posixpath.split(path)
        parent = self._resolve_new_path(parent)
        path = posixpath.join(parent, name)
        try:
            target = self._client.lookup(path).link_target
        except FileNotFoundError:
            return path
        if target is None:
            return path
        path = "/" if target.startswith("/") else parent
        for name in filter(lambda name: name not in ("", "."), target.split("/")):
            path = (posixpath.dirname(path) if name == ".."
                    else self._resolve_new_path(posixpath.join(path, name)))
        return path
