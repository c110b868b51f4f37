"""Reads the directories of one tree one by one, for the fsspec file system."""

from __future__ import annotations

import errno
from collections.abc import Callable, Iterable
from typing import TypeVar

from ridgeway._errors import is_refusal
from ridgeway._links import LinkFollower

Item = TypeVar("Item")


class Traversal:
    """Skips a subdirectory that has gone, but fails if it is the root that has gone."""

    def __init__(self, client: LinkFollower, root_path: str, root_id: int) -> None:
        self._client = client
        self._root_path = root_path
        self._root_id = root_id
        self._subdirectory_names: dict[str, set[str]] = {}  # For the parents of missing paths.

    def check_root(self) -> None:
        """Raises unless the root's path still names the same directory."""
        if self._client.lookup(self._root_path).id != self._root_id:
            raise FileNotFoundError(errno.ENOENT, "the directory was replaced during the scan",
                                    self._root_path)

    def resolve_paths(self, paths: list[str]) -> list[str]:
        """Replaces the root's path, which starts each of `paths`, with one that has no link."""
        root_path = self._client.resolve_path(self._root_path)
        return [f"{root_path}/{path[len(self._root_path):]}" for path in paths]

    def read_directory(self, path: str, read: Callable[[str], Iterable[Item]]) -> list[Item] | None:
        """Returns all of read(path), or None if the directory `path` has left its parent."""
        while True:
            try:
                return list(read(path))
            except (FileNotFoundError, NotADirectoryError) as error:
                if path == self._root_path or not is_refusal(error):
                    raise
            if not self._is_listed(path):
                return None

    def _is_listed(self, path: str) -> bool:
        """Unlike a lookup, the parent's listing tells a missing name from a missing ancestor."""
        parent, _, name = path.rpartition("/")
        parent = parent or "/"
        if name in self._subdirectory_names.get(parent, [name]):
            self._subdirectory_names[parent] = set(
                self.read_directory(parent, self._list_subdirectories) or [])
            self.check_root()
        return name in self._subdirectory_names[parent]

    def _list_subdirectories(self, path: str) -> Iterable[str]:
        return (entry.name for entry in self._client.list(path) if entry.type == "directory")
