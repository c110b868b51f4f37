"""A read-only fsspec file system, for ls, info, find, glob and du. Needs the package fsspec."""

from __future__ import annotations

import datetime
import errno
import posixpath
from collections.abc import Iterator
from typing import Any, NoReturn

import fsspec

from ridgeway import Client, Entry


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
        return "/" + super()._strip_protocol(path).lstrip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return _describe_entry(path, self.client.lookup(path))

    # The base class reports every error of these as a missing path, an unreachable shard included.

    def _get_type(self, path: str) -> str | None:
        entry = self.client.lookup_many([self._strip_protocol(path)])[0]
        return None if entry is None else entry.type

    def exists(self, path: str, **options: Any) -> bool:
        return self._get_type(path) is not None

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def walk(self, path: str, maxdepth: int | None = None, topdown: bool = True,
             detail: bool = False, **options: Any) -> Iterator[tuple[str, Any, Any]]:
        path = self._strip_protocol(path)
        try:
            items = self.ls(path)
        except (FileNotFoundError, NotADirectoryError):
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
                                     detail)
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
        root = self.client.lookup_many([path])[0]
        if maxdepth is not None or root is None or root.type == "file":
            return super().find(path, maxdepth=maxdepth, withdirs=withdirs, detail=detail,
                                **options)
        entries = {name: entry for name, entry in self.client.walk(path)
                   if withdirs or entry.type == "file"}
        names = sorted(entries)
        return {name: _describe_entry(name, entries[name]) for name in names} if detail else names

    def _open(self, path: str, *arguments: Any, **options: Any) -> NoReturn:
        raise OSError(errno.ENOTSUP, "Ridgeway stores locations, not file data; see info()", path)

    def _refuse_write(self, path: str, *arguments: Any, **options: Any) -> NoReturn:
        raise OSError(errno.EROFS, "the file system is read-only; use ridgeway.Client", path)

    mkdir = makedirs = rmdir = rm = rm_file = mv = cp_file = touch = _refuse_write


fsspec.register_implementation("ridgeway", RidgewayFileSystem, clobber=True)
