"""A read-only fsspec file system, whose results equal those of the installed LocalFileSystem.

As there, a returned path starts with the caller's spelling of the root, such as "/a//b/.".
"""

from __future__ import annotations

import datetime
import errno
import operator
import os
import posixpath
import re
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import Any, NoReturn

import fsspec

from ridgeway import Client, Entry

# Before 2023.9, find omits its root, and expand_path may pass a maxdepth of 0 that stands for 1.
_IS_LEGACY_FSSPEC = [int(part) for part in re.findall(r"\d+", fsspec.__version__)] < [2023, 9]

# The errors that prove that a path does not exist. The base class treats every OSError as one of
# these, an unavailable shard included.
_MISSING_PATH_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG)

_WILDCARD = re.compile(r"[*?[]")

# An empty, "." or ".." component, or a character class that contains a slash.
_IRREGULAR_COMPONENT = re.compile(r"/\.{0,2}(/|\Z)|\[!?\]?[^]]*/")


def _compile_glob(pattern: str) -> re.Pattern[str]:
    """Translates `pattern` by the rules of the installed fsspec."""
    if not _IS_LEGACY_FSSPEC:
        return re.compile(fsspec.utils.glob_translate(pattern))
    wildcards = {"**": ".*", "*": "[^/]*", "?": "."}
    return re.compile(re.sub(r"\*\*|[*?\\.+()|^${}]",
                             lambda token: wildcards.get(token[0], "\\" + token[0]), pattern) + "$")


def _count_components(path: str) -> int:
    return sum(name not in ("", ".") for name in path.split("/"))


def _describe_entry(path: str, entry: Entry) -> dict[str, Any]:
    return {"name": path, "type": entry.type, "size": entry.size, "mtime": entry.mtime_ns / 1e9,
            "id": entry.id, "version": entry.version, "locations": entry.locations}


class _ResolvingConfig(type(fsspec.AbstractFileSystem)):  # type: ignore[misc]
    """Makes `config` absolute before fsspec records it, for its instance cache and for pickles."""

    def __call__(cls, config: str | os.PathLike[str] | None = None, timeout: float | None = None,
                 **options: Any) -> Any:
        if config is None:
            config = os.environ.get("RIDGEWAY_CONFIG")
        return super().__call__(config=config and os.path.abspath(config), timeout=timeout,
                                **options)


class RidgewayFileSystem(fsspec.AbstractFileSystem, metaclass=_ResolvingConfig):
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

    def sizes(self, paths: Iterable[str]) -> list[int]:
        """Looks up all `paths` in one batch."""
        # _strip_protocol takes longer than a lookup, and does not change a plain absolute path.
        names = [path if isinstance(path, str) and path[:1] == "/" != path[-1]
                 else self._strip_protocol(path) for path in paths]
        # The second lookup of a missing path raises its error.
        return [(self.client.lookup(name) if entry is None else entry).size
                for name, entry in zip(names, self.client.lookup_many(names))]

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        prefix = posixpath.join(path, "")
        try:
            if not detail:
                return sorted(f"{prefix}{entry.name}" for entry in self.client.list(path))
            return sorted((_describe_entry(f"{prefix}{entry.name}", entry)
                           for entry in self.client.list(path)), key=operator.itemgetter("name"))
        except NotADirectoryError:
            item = self.info(path)
            return [item if detail else item["name"]]

    def _scan_tree(self, path: str, maxdepth: int | None) -> Iterator[tuple[str, Entry]]:
        """Yields the paths and entries below the directory `path`, in no order."""
        if maxdepth is not None:
            return self._list_levels(path, maxdepth)
        root_depth = _count_components(path)
        if root_depth == path.count("/") or path == "/":  # `path` is canonical.
            return self.client.walk(path)
        prefix = posixpath.join(path, "")
        return ((prefix + canonical_path.split("/", root_depth + 1)[-1], entry)
                for canonical_path, entry in self.client.walk(path))

    def _list_matches(self, path: str,
                      match_name: Callable[[str], object]) -> Iterator[tuple[str, Entry]]:
        """Yields nothing if `path` is not a directory."""
        prefix = posixpath.join(path, "")
        try:
            for entry in self.client.list(path):
                name = entry.name
                if match_name(name):
                    yield prefix + name, entry
        except OSError as error:
            if error.errno not in _MISSING_PATH_ERRNOS:
                raise

    def _list_levels(self, path: str, maxdepth: int) -> Iterator[tuple[str, Entry]]:
        for name, entry in self._list_matches(path, bool):
            yield name, entry
            if maxdepth > 1 and entry.type == "directory":
                yield from self._list_levels(name, maxdepth - 1)

    def find(self, path: str, maxdepth: int | None = None, withdirs: bool = False,
             detail: bool = False, **options: Any) -> Any:
        """Without `maxdepth`, walks on the shards in parallel instead of listing each directory."""
        path = self._strip_protocol(path)
        root = self._find_info(path)
        if root.get("type") != "directory" or (maxdepth is not None and (maxdepth < 1 or options)):
            return super().find(path, maxdepth=maxdepth, withdirs=withdirs, detail=detail,
                                **options)
        items = {path: root} if withdirs and not _IS_LEGACY_FSSPEC else {}
        for name, entry in self._scan_tree(path, maxdepth):
            if withdirs or entry.type == "file":
                items[name] = _describe_entry(name, entry) if detail else {}
        return {name: items[name] for name in sorted(items)} if detail else sorted(items)

    def _look_up_existing(self, paths: list[str]) -> Iterator[tuple[str, Entry]]:
        try:
            entries = self.client.lookup_many(paths)
        except OSError as error:
            if error.errno not in _MISSING_PATH_ERRNOS:
                raise
            entries = [self.client.lookup(path) if self.exists(path) else None for path in paths]
        return ((path, entry) for path, entry in zip(paths, entries) if entry is not None)

    def _walk_matches(self, path: str, pattern: str) -> Iterator[tuple[str, Entry]]:
        """Yields the entries whose path relative to the directory `path` matches `pattern`."""
        match = _compile_glob(pattern).match
        offset = len(posixpath.join(path, ""))
        adds_slash = not _IS_LEGACY_FSSPEC and f"/{pattern}".endswith(("/", "/**"))
        if adds_slash and match(""):
            yield from self._look_up_existing([path])
        for item in self._scan_tree(path, None):
            if match(f"{item[0]}/" if adds_slash and item[1].type == "directory" else item[0],
                     offset):
                yield item

    def _expand_pattern(self, directories: list[str], pattern: str) -> Iterator[tuple[str, Entry]]:
        """Matches one component at a time, and so reads only directories that can hold a match."""
        component, slash, remainder = pattern.partition("/")
        # Before a "**", fsspec lets a character class, and the legacy "?", match a slash.
        if "**" in pattern and re.search(r"\*\*|[?[]", component):
            return chain.from_iterable(self._walk_matches(path, pattern) for path in directories)
        if _WILDCARD.search(component):
            match_name = _compile_glob(component).match
            matches: Iterator[tuple[str, Entry]] = chain.from_iterable(
                self._list_matches(path, match_name) for path in directories)
        else:
            matches = self._look_up_existing([f"{path}/{component}" for path in directories])
        if slash:
            matches = (item for item in matches if item[1].type == "directory")
        if remainder:
            return self._expand_pattern([path for path, _ in matches], remainder)
        return matches

    def glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        """The base class would describe and sort every entry down to the depth of the pattern."""
        pattern = self._strip_protocol(path)
        if _IS_LEGACY_FSSPEC:  # Its base class, unlike its LocalFileSystem, reads "a/" as "a/*".
            path = pattern
        wildcard = _WILDCARD.search(pattern)
        root = pattern[:pattern.rindex("/", 0, wildcard.start())] if wildcard else pattern
        if (not wildcard or root.endswith("/") or _IRREGULAR_COMPONENT.search(pattern, len(root))
                or arguments
                or any(key != "detail" and value is not None for key, value in options.items())
                or not self.isdir(root or "/")):
            return super().glob(path, *arguments, **options)
        _compile_glob(pattern)  # An invalid pattern raises even if no directory matches.
        matches = self._expand_pattern([root or "/"],
                                       pattern[len(root) + 1:] + "/" * path.endswith("/"))
        if options.get("detail"):
            return {name: _describe_entry(name, entry)
                    for name, entry in sorted(matches, key=operator.itemgetter(0))}
        return sorted(map(operator.itemgetter(0), matches))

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
