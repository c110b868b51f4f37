"""A read-only fsspec file system, whose results equal those of the installed LocalFileSystem.

As there, a returned path starts with the caller's spelling of the root, such as "/a//b/.".
"""

from __future__ import annotations

import datetime
import errno
import posixpath
import re
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

import fsspec

from ridgeway import Client, Entry

# Before 2023.9, find omits its root, and expand_path may pass a maxdepth of 0 that stands for 1.
_IS_LEGACY_FSSPEC = [int(part) for part in re.findall(r"\d+", fsspec.__version__)] < [2023, 9]

# The errors that prove that a path does not exist. The base class treats every OSError as one of
# these, an unavailable shard included.
_MISSING_PATH_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG)


def _count_components(path: str) -> int:
    return sum(name not in ("", ".") for name in path.split("/"))


def _describe_entry(path: str, entry: Entry) -> dict[str, Any]:
    return {"name": path, "type": entry.type, "size": entry.size, "mtime": entry.mtime_ns / 1e9,
            "id": entry.id, "version": entry.version, "locations": entry.locations}


class RidgewayFileSystem(fsspec.AbstractFileSystem):
    """Names and attributes under ridgeway:// URLs. The service stores no file data to open."""

    protocol = "ridgeway"
    root_marker = "/"

    def __init__(self, config: str | None = None, timeout: float | None = None,
                 **options: Any) -> None:
        """`config` and `timeout` are those of ridgeway.Client."""
        super().__init__(**options)
        self.client = Client(config, timeout)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return posixpath.join("/", super()._strip_protocol(path))

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return _describe_entry(path, self.client.lookup(path))

    def _find_info(self, path: str) -> dict[str, Any]:
        """Returns info(path), or an empty dictionary if `path` does not exist."""
        try:
            return self.info(path)
        except OSError as error:
            if error.errno not in _MISSING_PATH_ERRNOS:
                raise
            return {}

    def exists(self, path: str, **options: Any) -> bool:
        return bool(self._find_info(path))

    def isdir(self, path: str) -> bool:
        return self._find_info(path).get("type") == "directory"

    def isfile(self, path: str) -> bool:
        return self._find_info(path).get("type") == "file"

    def walk(self, path: str, maxdepth: int | None = None, topdown: bool = True,
             on_error: str | Callable[[OSError], object] = "omit", detail: bool = False,
             **options: Any) -> Iterator[tuple[str, Any, Any]]:
        """An `on_error` of "omit" skips only a missing directory, and raises any other error."""
        if maxdepth is not None and maxdepth < 1 and not _IS_LEGACY_FSSPEC:
            raise ValueError("maxdepth must be at least 1")
        path = self._strip_protocol(path)
        try:
            items = self.ls(path)
        except OSError as error:
            if callable(on_error):
                on_error(error)
            elif on_error == "raise" or error.errno not in _MISSING_PATH_ERRNOS:
                raise
            return
        children: dict[str, dict[str, Any]] = {"directory": {}, "file": {}}
        for item in items:
            name = "" if item["name"] == path else posixpath.basename(item["name"])
            children[item["type"]][name] = item
        directories, files = (group if detail else list(group) for group in children.values())
        if topdown:
            yield path, directories, files
        if maxdepth is None or maxdepth > 1:
            for name in directories:
                yield from self.walk(posixpath.join(path, name), maxdepth and maxdepth - 1, topdown,
                                     on_error, detail)
        if not topdown:
            yield path, directories, files

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            items = [_describe_entry(posixpath.join(path, entry.name), entry)
                     for entry in self.client.list(path)]
        except NotADirectoryError:
            items = [self.info(path)]
        items.sort(key=lambda item: item["name"])
        return items if detail else [item["name"] for item in items]

    def find(self, path: str, maxdepth: int | None = None, withdirs: bool = False,
             detail: bool = False, **options: Any) -> Any:
        """Without `maxdepth`, walks on the shards in parallel instead of listing each directory."""
        path = self._strip_protocol(path)
        root = self._find_info(path)
        if maxdepth is not None or root.get("type") != "directory":
            return super().find(path, maxdepth=maxdepth, withdirs=withdirs, detail=detail,
                                **options)
        items = {path: root} if withdirs and not _IS_LEGACY_FSSPEC else {}
        root_depth = _count_components(path)
        for canonical_path, entry in self.client.walk(path):
            if withdirs or entry.type == "file":
                name = posixpath.join(path, canonical_path.split("/", root_depth + 1)[-1])
                items[name] = _describe_entry(name, entry) if detail else {}
        return dict(sorted(items.items())) if detail else sorted(items)

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        if _IS_LEGACY_FSSPEC:  # Its base class, unlike its LocalFileSystem, reads "a/" as "a/*".
            path = self._strip_protocol(path)
        return super().glob(path, *arguments, **options)

    def du(self, path: str, total: bool = True, maxdepth: int | None = None,
           withdirs: bool = False, **options: Any) -> Any:
        """A directory has the size 0. The shards compute the total of a whole tree."""
        if total and maxdepth is None and self.isdir(path):
            return self.client.get_disk_usage(self._strip_protocol(path)).size_bytes
        items = self.find(path, maxdepth, withdirs, detail=True, **options)
        sizes = {name: item["size"] for name, item in items.items()}
        return sum(sizes.values()) if total else sizes

    def _open(self, path: str, *arguments: Any, **options: Any) -> NoReturn:
        raise OSError(errno.ENOTSUP, "Ridgeway stores locations, not file data; see info()", path)

    def _refuse_write(self, path: Any = None, *arguments: Any, **options: Any) -> NoReturn:
        raise OSError(errno.EROFS, "the file system is read-only; use ridgeway.Client", path)

    mkdir = makedirs = rmdir = rm = rm_file = mv = cp_file = touch = _refuse_write


fsspec.register_implementation("ridgeway", RidgewayFileSystem, clobber=True)
