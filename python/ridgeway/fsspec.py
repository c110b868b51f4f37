"""An fsspec file system, whose results equal those of the installed LocalFileSystem.

As there, a returned path starts with the caller's spelling of the root, such as "/a//b/.".
"""

from __future__ import annotations

import contextlib
import copy
import datetime
import errno
import functools
import operator
import os
import posixpath
import re
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePosixPath
from typing import Any

import fsspec

from ridgeway import Client, Entry
from ridgeway._arrow_copy import adapt_arrow_copy
from ridgeway._cache_files import adapt_cache_files, download_cached_copy
from ridgeway._call_stack import find_wrapper_exception, is_called_by_cache_download
from ridgeway._contents import Contents, FileReader
from ridgeway._duckdb_files import record_reader, select_reader_size
from ridgeway._errors import is_refusal
from ridgeway._links import (MISSING_PATH_ERRNOS, UNREADABLE_TARGET_ERRNOS, LinkFollower,
                             create_missing_path_error)
from ridgeway._mappers import adapt_mappers
from ridgeway._native import check_write
from ridgeway._native import describe_entry as _describe_entry
from ridgeway._native import describe_listing
from ridgeway._transaction import Transaction
from ridgeway._traversal import Traversal
from ridgeway._wrappers import adapt_wrapper_transactions, create_uncommitted_append_error
from ridgeway._write_order import record_move
from ridgeway._writers import (FileWriter, adapt_codecs, adapt_open_file, adapt_tar_file,
                               open_writer)
from ridgeway.object_store import FsspecObjectStore, ObjectStore

# Before 2023.9, find omits its root, and expand_path may pass a maxdepth of 0 that stands for 1.
_IS_LEGACY_FSSPEC = [int(part) for part in re.findall(r"\d+", fsspec.__version__)] < [2023, 9]

_MAX_CACHED_STORE_OBJECT_COUNT = 16

_MAX_PREFIX_LENGTH = 63  # Of characters, which have at most the 255 bytes of a name.

_WILDCARD = re.compile(r"[*?[]")

# A component whose only wildcard character is "[".
_BRACKETED_NAME = re.compile(r"(?<=/)[^/*?[]*\[[^/*?]*(?=/|\Z)")

# A link of a chained URL that names a relative local path.
_RELATIVE_LOCAL_URL = re.compile(r"((?:\A|::)(?:file|local)://)(?![/~])")

# An empty, "." or ".." component, or a character class that contains a slash.
_IRREGULAR_COMPONENT = re.compile(r"/\.{0,2}(/|\Z)|\[!?\]?[^]]*/")


# The clients of the unpickled instances that fsspec does not cache, such as one for each reader.
_unpickled_clients: weakref.WeakValueDictionary[object, Client] = weakref.WeakValueDictionary()


def _compile_glob(pattern: str) -> re.Pattern[str]:
    """Translates `pattern` by the rules of the installed fsspec."""
    if not _IS_LEGACY_FSSPEC:
        return re.compile(fsspec.utils.glob_translate(pattern))
    wildcards = {"**": ".*", "*": "[^/]*", "?": ".", "[[]": r"\["}
    expression = re.sub(r"\*\*|\[\[]|[*?\\.+()|^${}]",
                        lambda token: wildcards.get(token[0], "\\" + token[0]), pattern)
    return re.compile(expression + "$")


def _count_components(path: str) -> int:
    return sum(name not in ("", ".") for name in path.split("/"))


def _omit_descendants(paths: list[str]) -> list[str]:
    """Keeps the children of the root, which cannot be removed, and invalid paths with ".."."""
    ancestors = {PurePosixPath(path) for path in paths if _count_components(path)}
    return [path for path in paths
            if ".." in path.split("/") or ancestors.isdisjoint(PurePosixPath(path).parents)]


def _is_exclusive(mode: str) -> bool:
    if mode not in ("create", "overwrite"):
        raise ValueError(f"mode must be 'create' or 'overwrite', not {mode!r}")
    return mode == "create"


class _ResolvingConfig(type(fsspec.AbstractFileSystem)):  # type: ignore[misc]
    """Makes local paths absolute before fsspec records them, for its cache and for pickles."""

    def __call__(cls, config: str | os.PathLike[str] | None = None, timeout: float | None = None,
                 object_store: ObjectStore | str | os.PathLike[str] | None = None,
                 **options: Any) -> Any:
        defaults = fsspec.config.apply_config(cls, {})
        if config is None:
            config = defaults.get("config") or os.environ.get("RIDGEWAY_CONFIG")
        if timeout is None and "timeout" in defaults:
            timeout = float(defaults["timeout"])
        if object_store is None:
            object_store = (defaults.get("object_store") or os.environ.get("RIDGEWAY_OBJECT_STORE")
                            or None)
        if isinstance(object_store, (str, os.PathLike)) and "://" not in os.fspath(object_store):
            object_store = os.path.abspath(os.path.expanduser(object_store))
        elif isinstance(object_store, str):
            object_store = _RELATIVE_LOCAL_URL.sub(
                lambda link: link[1] + os.path.join(os.getcwd(), ""), object_store)
        if not isinstance(object_store or "", str):
            cls._evict_instances(object_store)
        instance = super().__call__(config=config and os.path.abspath(config), timeout=timeout,
                                    object_store=object_store, **options)
        # fsspec's to_json cannot encode None.
        instance.storage_options = {name: value for name, value in instance.storage_options.items()
                                    if value is not None}
        return instance

    def _evict_instances(cls, used_store: object) -> None:
        """The cache would keep a client for each store object, such as each task's copy."""
        tokens = [token for token, instance in list(cls._cache.items())
                  if not isinstance(instance.storage_options.get("object_store") or "", str)
                  and instance.object_store is not used_store
                  and not instance._transaction.is_open()]
        for token in tokens[:-_MAX_CACHED_STORE_OBJECT_COUNT]:
            cls._cache.pop(token, None)


class RidgewayFileSystem(fsspec.AbstractFileSystem, metaclass=_ResolvingConfig):
    """Serves ridgeway:// URLs. Without an object store, it is read-only and opens no file."""

    protocol = "ridgeway"
    root_marker = "/"

    def __init__(self, config: str | None = None, timeout: float | None = None,
                 object_store: ObjectStore | str | None = None, **options: Any) -> None:
        """`config` and `timeout` are those of ridgeway.Client.

        `object_store` holds the contents of the files. A string is the URL of an FsspecObjectStore.
        """
        super().__init__(**options)
        self.client = Client(config, timeout)
        self._transaction = Transaction(self)
        adapt_codecs()
        self.object_store = (FsspecObjectStore(object_store) if isinstance(object_store, str)
                             else object_store)

    def __reduce__(self) -> tuple[Any, ...]:
        """Each unpickled copy of a store object would stay in fsspec's cache, with its client."""
        create_instance, (file_system_type, arguments, options) = super().__reduce__()
        if not isinstance(options.get("object_store") or "", str):
            options = {**options, "skip_instance_cache": True}
        return create_instance, (file_system_type, arguments, options), self.client._get_cluster()

    def __setstate__(self, cluster: tuple[int, int]) -> None:
        """The instance may come from fsspec's cache, with a client that has started to work."""
        if self.client._get_cluster() is None:
            key = (self.client._config_path, self.client._timeout, cluster)
            client = _unpickled_clients.get(key)
            if client is None or client._connection is None:
                client = _unpickled_clients[key] = copy.copy(self.client)
                client.__setstate__(cluster)
            self.client = client

    def start_transaction(self) -> Transaction:
        self._transaction.start()
        return self._transaction

    def end_transaction(self) -> None:
        self._transaction.complete()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return posixpath.join("/", super()._strip_protocol(path))

    @property
    def _follower(self) -> LinkFollower:
        return LinkFollower(self.client)

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        """Describes the target of a symbolic link, whereas a listing describes the link."""
        path = self._strip_protocol(path)
        follower = self._follower
        link_path, entry = follower.resolve_existing(path, follows_last_link=False)
        if not entry._has_attributes or entry.link_target is None:
            return _describe_entry(path, entry)
        return {**_describe_entry(path, follower.lookup(link_path)), "islink": True,
                "destination": entry.link_target}

    def _find_link(self, path: str) -> Entry | None:
        try:
            return self._follower.resolve(self._strip_protocol(path), follows_last_link=False)[1]
        except OSError as error:
            if error.errno not in MISSING_PATH_ERRNOS:
                raise
            return None

    def _resolve_changed_path(self, path: str) -> str:
        """For a call that changes the entry of `path` itself, which may be a link."""
        self._check_writable(path)
        return self._follower.resolve_ancestors([self._strip_protocol(path)])[0]

    def _resolve_written_path(self, path: str, mode: str) -> tuple[str, Entry | None]:
        """Returns the path and the entry that open(2) would write, or raises its error.

        Some programs never close their files, and so would miss the error of the commit.
        """
        resolved_path, entry = self._follower.resolve(self._strip_protocol(path),
                                                      follows_last_link="x" not in mode)
        if entry is not None and "x" in mode:
            raise FileExistsError(errno.EEXIST, "File exists", path)
        if resolved_path.endswith("/."):
            raise IsADirectoryError(errno.EISDIR, "Is a directory", path)
        check_write(self.client._get_connection(), resolved_path)
        if isinstance(self.object_store, FsspecObjectStore):
            self.object_store._check_presence(self.object_store._servers,
                                              entry.locations if entry is not None else ())
        return resolved_path, entry

    def _add_target_sizes(self, items: Iterable[dict[str, Any]]) -> None:
        """Gives each link of a listing the size of its target."""
        if links := [item for item in items if "islink" in item]:
            targets = self._follower.find_targets([link["name"] for link in links],
                                                  UNREADABLE_TARGET_ERRNOS)
            for link, target in zip(links, targets):
                link["size"] = 0 if target is None else target.size

    def lexists(self, path: str, **options: Any) -> bool:
        return self._find_link(path) is not None

    def islink(self, path: str) -> bool:
        return (entry := self._find_link(path)) is not None and entry.link_target is not None

    def symlink(self, src: str, dst: str, **options: Any) -> None:
        """Creates the link `dst`. A `src` without the protocol is stored as it is."""
        self.client.create_symlink(self._resolve_changed_path(dst),
                                   self._strip_protocol(src) if "://" in str(src) else src)

    def chmod(self, path: str, mode: int) -> None:
        self._check_writable(path)
        self.client.update(self._follower.resolve_path(self._strip_protocol(path)), mode=mode)

    def clone_tree(self, source: str, destination: str) -> None:
        """Copies a sealed directory without its data. See Client.clone_tree."""
        destination = self._resolve_changed_path(destination)
        self.client.clone_tree(self._follower.resolve_path(self._strip_protocol(source)),
                               destination)

    def _find_info(self, path: str) -> dict[str, Any]:
        """Returns info(path), or an empty dictionary if `path` does not exist."""
        try:
            return self.info(path)
        except OSError as error:
            if error.errno not in MISSING_PATH_ERRNOS:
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
        """An `on_error` of "omit" skips only a missing directory, and raises any other error.

        It is an error if `path` is renamed or removed during the walk.
        """
        if maxdepth is not None and maxdepth < 1 and not _IS_LEGACY_FSSPEC:
            raise ValueError("maxdepth must be at least 1")
        yield from self._walk_directory(None, self._strip_protocol(path), maxdepth, topdown,
                                        on_error, detail)

    def _walk_directory(self, traversal: Traversal | None, path: str, maxdepth: int | None,
                        topdown: bool, on_error: str | Callable[[OSError], object],
                        detail: bool) -> Iterator[tuple[str, Any, Any]]:
        """`traversal` is None for the root."""
        try:
            traversal = traversal or Traversal(self._follower, path, self._follower.lookup(path).id)
            items = traversal.read_directory(path, self.ls)
            traversal.check_root()
            if items is None:
                if on_error == "omit":
                    return
                raise FileNotFoundError(errno.ENOENT, "No such file or directory", path)
        except OSError as error:
            if callable(on_error):
                on_error(error)
            elif on_error == "raise" or traversal or error.errno not in MISSING_PATH_ERRNOS:
                raise
            return
        children: dict[str, dict[str, Any]] = {"directory": {}, "file": {}}
        for item in items:
            name = "" if item["name"] == path else posixpath.basename(item["name"])
            children["directory" if item["type"] == "directory" else "file"][name] = item
        directories, files = (group if detail else list(group) for group in children.values())
        if topdown:
            yield path, directories, files
        if maxdepth is None or maxdepth > 1:
            for name in directories:
                yield from self._walk_directory(traversal, posixpath.join(path, name),
                                                maxdepth and maxdepth - 1, topdown, on_error,
                                                detail)
        if not topdown:
            yield path, directories, files

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def size(self, path: str) -> int:
        return select_reader_size(self, path, self.info(path)["size"])

    def sizes(self, paths: Iterable[str]) -> list[int]:
        """Looks up all `paths` in one batch."""
        # _strip_protocol takes longer than a lookup, and does not change a plain absolute path.
        names = [path if isinstance(path, str) and path[:1] == "/" != path[-1]
                 else self._strip_protocol(path) for path in paths]
        entries: list[Any] = self.client.lookup_many(names)
        indexes = [index for index, entry in enumerate(entries)
                   if entry is None or (entry._has_attributes and entry.link_target)]
        if indexes:
            targets = self._follower.find_targets([names[index] for index in indexes])
            for index, target in zip(indexes, targets):
                if target is None:
                    raise create_missing_path_error(names[index])
                entries[index] = target
        return [entry.size for entry in entries]

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        prefix = posixpath.join(path, "")
        try:
            items = describe_listing(prefix, list(self._follower.list(path)), bool(detail))
        except NotADirectoryError:
            item = self.info(path)
            if item["type"] == "directory":  # It has replaced the one that was being listed.
                raise
            return [item if detail else item["name"]]
        if detail:
            self._add_target_sizes(items)
        return items

    def _scan_tree(self, path: str) -> Iterator[tuple[str, Entry]]:
        """Yields the paths and entries below the directory `path`, in no order."""
        prefix = posixpath.join(path, "")

        def walk(root: str) -> Iterator[tuple[str, Entry]]:
            root_depth = _count_components(root)
            if root == path and (root_depth == root.count("/") or root == "/"):  # It is canonical.
                return self.client.walk(root)
            return ((prefix + canonical_path.split("/", root_depth + 1)[-1], entry)
                    for canonical_path, entry in self.client.walk(root))

        return self._follower.scan_directory(path, walk)

    def _list_matches(self, traversal: Traversal, path: str, match_name: Callable[[str], object],
                      name_prefix: str = "") -> list[tuple[str, Entry]]:
        prefix = posixpath.join(path, "")
        return traversal.read_directory(path, lambda _: (
            (prefix + name, entry) for entry in self._follower.list(path, prefix=name_prefix)
            if match_name(name := entry.name))) or []

    def _list_levels(self, traversal: Traversal, path: str,
                     maxdepth: int) -> Iterator[tuple[str, Entry]]:
        for name, entry in self._list_matches(traversal, path, bool):
            yield name, entry
            if maxdepth > 1 and entry.type == "directory":
                yield from self._list_levels(traversal, name, maxdepth - 1)

    def find(self, path: str, maxdepth: int | None = None, withdirs: bool = False,
             detail: bool = False, **options: Any) -> Any:
        """Without `maxdepth`, walks on the shards in parallel instead of listing each directory."""
        path = self._strip_protocol(path)
        root = self._find_info(path)
        if root.get("type") != "directory" or (maxdepth is not None and (maxdepth < 1 or options)):
            return super().find(path, maxdepth=maxdepth, withdirs=withdirs, detail=detail,
                                **options)
        items = {path: root} if withdirs and not _IS_LEGACY_FSSPEC else {}
        traversal = Traversal(self._follower, path, root["id"])
        for name, entry in (self._scan_tree(path) if maxdepth is None
                            else self._list_levels(traversal, path, maxdepth)):
            if withdirs or entry.type == "file":
                items[name] = _describe_entry(name, entry) if detail else {}
        if maxdepth is not None and maxdepth > 1:
            traversal.check_root()
        if not detail:
            return sorted(items)
        self._add_target_sizes(items.values())
        return {name: items[name] for name in sorted(items)}

    def _look_up_existing(self, paths: list[str],
                          traversal: Traversal) -> Iterator[tuple[str, Entry]]:
        try:
            entries = self.client.lookup_many(traversal.resolve_paths(paths))
        except OSError as error:
            if error.errno not in MISSING_PATH_ERRNOS:
                raise
            entries = [self._find_link(path) for path in paths]
        return ((path, entry) for path, entry in zip(paths, entries) if entry is not None)

    def _walk_matches(self, path: str, pattern: str) -> Iterator[tuple[str, Entry]]:
        """Yields the entries whose path relative to the directory `path` matches `pattern`."""
        match = _compile_glob(pattern).match
        offset = len(posixpath.join(path, ""))
        adds_slash = not _IS_LEGACY_FSSPEC and f"/{pattern}".endswith(("/", "/**"))
        if adds_slash and match("") and self.exists(path):
            yield path, self._follower.lookup(path)
        for item in self._scan_tree(path):
            if match(f"{item[0]}/" if adds_slash and item[1].type == "directory" else item[0],
                     offset):
                yield item

    def _expand_pattern(self, traversal: Traversal, directories: list[str],
                        pattern: str) -> list[tuple[str, Entry]]:
        """Matches one component at a time, and so reads only directories that can hold a match."""
        component, slash, remainder = pattern.partition("/")
        # Before a "**", fsspec lets a character class, and the legacy "?", match a slash.
        if "**" in pattern and re.search(r"\*\*|[?[]", component):
            walk_matches = functools.partial(self._walk_matches, pattern=pattern)
            return [item for path in directories
                    for item in traversal.read_directory(path, walk_matches) or []]
        if wildcard := _WILDCARD.search(component):
            match_name = _compile_glob(component).match
            name_prefix = component[:min(wildcard.start(), _MAX_PREFIX_LENGTH)]
            matches = [item for path in directories
                       for item in self._list_matches(traversal, path, match_name, name_prefix)]
        else:
            matches = self._look_up_matches(traversal, directories, component)
        if slash:
            matches = [item for item in matches if item[1].type == "directory"]
        if remainder:
            return self._expand_pattern(traversal, [path for path, _ in matches], remainder)
        return matches

    def _look_up_matches(self, traversal: Traversal, directories: list[str],
                         name: str) -> list[tuple[str, Entry]]:
        """Repeats the lookups of missing paths, since the root may have been away meanwhile."""
        paths = [f"{directory}/{name}" for directory in directories]
        matches = dict(self._look_up_existing(paths, traversal))
        while paths := [path for path in paths if path not in matches]:
            traversal.check_root()
            late_matches = dict(self._look_up_existing(paths, traversal))
            if not late_matches:
                break
            matches.update(late_matches)
        return list(matches.items())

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
                or (root_info := self._find_info(root or "/")).get("type") != "directory"):
            return super().glob(path, *arguments, **options)
        _compile_glob(pattern)  # An invalid pattern raises even if no directory matches.
        traversal = Traversal(self._follower, root or "/", root_info["id"])
        matches = self._expand_pattern(traversal, [root or "/"],
                                       pattern[len(root) + 1:] + "/" * path.endswith("/"))
        if "/" in pattern[len(root) + 1:]:
            traversal.check_root()
        if options.get("detail"):
            items = {name: _describe_entry(name, entry)
                     for name, entry in sorted(matches, key=operator.itemgetter(0))}
            self._add_target_sizes(items.values())
            return items
        return sorted(map(operator.itemgetter(0), matches))

    def du(self, path: str, total: bool = True, maxdepth: int | None = None,
           withdirs: bool = False, **options: Any) -> Any:
        """A directory has the size 0. The shards compute the total of a whole tree."""
        if total and maxdepth is None and self.isdir(path):
            return self._follower.sum_sizes(self._strip_protocol(path))
        items = self.find(path, maxdepth, withdirs, detail=True, **options)
        sizes = {name: item["size"] for name, item in items.items()}
        return sum(sizes.values()) if total else sizes

    def _check_writable(self, path: Any) -> ObjectStore:
        if self.object_store is None:
            raise OSError(errno.EROFS, "the file system is read-only without an object_store", path)
        return self.object_store

    def _get_readable_store(self, path: str) -> ObjectStore:
        if self.object_store is None:
            raise OSError(errno.ENOTSUP,
                          "Ridgeway stores locations, not file data; pass an object_store", path)
        return self.object_store

    def _get_contents(self, path: str) -> Contents:
        self._get_readable_store(path)
        return self._create_contents(*self._follower.resolve_existing(self._strip_protocol(path)))

    def _create_contents(self, resolved_path: str, entry: Entry | None) -> Contents:
        if entry is None:
            raise create_missing_path_error(resolved_path)
        return Contents(self._get_readable_store(resolved_path), resolved_path, entry,
                        self._follower)

    def open(self, path: str, mode: str = "rb", block_size: int | None = None,
             cache_options: dict[str, Any] | None = None, compression: str | None = None,
             **options: Any) -> Any:
        if "r" in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        return open_writer(self, path, mode, compression=compression, **options)

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, exclusive: bool = False,
              joins_transaction: bool = True, **options: Any) -> Any:
        """blockcache calls this directly, with `autocommit` in a transaction too."""
        if mode == "rb":
            stored = self._get_contents(path)
            reader = FileReader(self, path, stored, _describe_entry(path, stored.entry), options)
            record_reader(reader)
            return reader
        if exclusive:
            mode = "xb"
        store = self._check_writable(path)
        if mode not in ("wb", "xb", "ab"):
            raise ValueError(f"mode {mode!r} is not supported; use r, w, x or a")
        if (error := find_wrapper_exception()) is not None:
            raise error  # A caching file system uploads its file after a failed block too.
        adapt_codecs()
        path, entry = self._resolve_written_path(path, mode)
        pending_files = self._transaction.find_pending_files() if joins_transaction else None
        if mode == "ab" and pending_files is not None and pending_files.has_path(path):
            raise create_uncommitted_append_error(path)
        writer = FileWriter(self, store, path, entry, mode, autocommit and pending_files is None)
        if mode == "ab" and entry is not None:
            writer.append_to(self._create_contents(path, entry))
        if pending_files is not None:
            pending_files.add_file(writer)
        return writer

    def cat_file(self, path: str, start: int | None = None, end: int | None = None,
                 **options: Any) -> bytes:
        """Takes one lookup, and reads only the requested bytes."""
        return self._get_contents(path).read_range(start, end)

    def get_file(self, rpath: str, lpath: Any = None, *arguments: Any, **options: Any) -> None:
        get_file = super().get_file
        if not is_called_by_cache_download():
            return get_file(rpath, lpath, *arguments, **options)
        download_cached_copy(lambda path: get_file(rpath, path, *arguments, **options),
                             lambda: self._find_info(rpath), lpath)

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "xb" if _is_exclusive(mode) else "wb", **options) as file:
            file.write(value)

    def put_file(self, lpath: str, rpath: str, callback: Any = fsspec.callbacks.NoOpCallback(),
                 mode: str = "overwrite", **options: Any) -> None:
        """The base class would check the mode "create" before the upload, and then overwrite."""
        super().put_file(lpath, rpath, callback, exclusive=_is_exclusive(mode), **options)

    def copy(self, path1: Any, path2: Any, recursive: bool = False, *arguments: Any,
             **options: Any) -> None:
        """By default the base class would skip the files of a source that is renamed meanwhile."""
        if not any(isinstance(value, str) for value in (*arguments, options.get("on_error"))):
            options["on_error"] = "raise"
        super().copy(path1, path2, recursive, *arguments, **options)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        """Copies the bytes, because only the files of a sealed tree can be cloned."""
        self._check_writable(path2)
        try:
            contents = self._get_contents(path1)
        except IsADirectoryError:
            return self.makedirs(path2, exist_ok=True)
        with self.open(path2, "wb") as file:
            file.copy_from(contents)

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        self._check_writable(path)
        if truncate:
            return self.pipe_file(path, b"")
        path, entry = self._follower.resolve(self._strip_protocol(path))
        with contextlib.suppress(OSError):  # The call belongs to none of several transactions.
            if self._transaction.has_pending_file(path):
                return  # The commit sets the time.
        if entry is None:
            self.open(path, "ab").close()  # An overwrite would supersede an open writer.
        else:  # The service sets only a file's time by itself.
            self.client.update(path, mtime_ns=time.time_ns() if entry.type == "directory" else None)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        self.client.mkdir(self._resolve_changed_path(path), parents=create_parents)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self._check_writable(path)
        if not (exist_ok and self.isdir(path)):
            self.client.mkdir(self._resolve_changed_path(path), parents=True, exist_ok=exist_ok)

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._resolve_changed_path(path))

    def rm_file(self, path: str) -> None:
        self._check_writable(path)
        self._follower.change_entry(self._strip_protocol(path), self._delete_file)

    def _delete_file(self, path: str) -> None:
        self.client.delete(path)
        record_move(self, path, None)

    def _is_pattern(self, path: Any) -> bool:
        """For rm and mv, a pattern has "*" or "?", and is not the path of an existing entry."""
        return bool(re.search(r"[*?]", self._strip_protocol(path))) and not self.lexists(path)

    def _match_pattern(self, path: Any, maxdepth: int | None = None) -> list[str]:
        """A component such as "seed[12]" stands for itself. A final slash selects directories."""
        pattern = _BRACKETED_NAME.sub(lambda name: name[0].replace("[", "[[]"),
                                      self._strip_protocol(path))
        depth_options = {} if _IS_LEGACY_FSSPEC else {"maxdepth": maxdepth}
        matches = [name for name, item in self.glob(pattern, detail=True, **depth_options).items()
                   if item["type"] == "directory" or not str(path).endswith("/")]
        if _IS_LEGACY_FSSPEC and maxdepth and "**" in pattern:
            max_count = _count_components(pattern.partition("**")[0] + "*") + maxdepth - 1
            matches = [name for name in matches if _count_components(name) <= max_count]
        if not matches:
            raise FileNotFoundError(errno.ENOENT, "No path matches the pattern", path)
        return matches

    def _expand_removal(self, path: Any, maxdepth: int | None) -> Iterator[str]:
        """Yields what `path` names, and with `maxdepth` also that many levels below it."""
        if self._is_pattern(path):
            names, maxdepth = self._match_pattern(path, maxdepth), maxdepth and maxdepth - 1
        else:
            names = [self._strip_protocol(path)]
        for name in names:
            yield name
            if maxdepth and not self.islink(name):
                yield from self.find(name, maxdepth, withdirs=True)

    def _resolve_removals(self, paths: list[str]) -> list[str]:
        """Omits what is below a removed link, such as the other matches of "link/**"."""
        resolved_paths = self._follower.resolve_ancestors(paths)
        if resolved_paths == paths:
            return paths
        ancestors = {ancestor for path in paths for ancestor in PurePosixPath(path).parents}
        links = {ancestor for ancestor in ancestors.intersection(map(PurePosixPath, paths))
                 if self.islink(str(ancestor))}
        return [resolved_path for path, resolved_path in zip(paths, resolved_paths)
                if not links or links.isdisjoint(PurePosixPath(path).parents)]

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """With `recursive` and no `maxdepth`, removes a directory with Client.remove_tree."""
        self._check_writable(path)
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        paths = [name for item in (path if isinstance(path, list) else [path])
                 for name in self._expand_removal(item, maxdepth if recursive else None)]
        if len(paths) == 1:
            return self._follower.change_entry(
                paths[0], lambda name: self._remove_paths([name], recursive, maxdepth))
        self._remove_paths(self._resolve_removals(paths), recursive, maxdepth)

    def _remove_paths(self, paths: list[str], recursive: bool, maxdepth: int | None) -> None:
        is_limited = recursive and maxdepth is not None
        paths = sorted(set(paths), reverse=True)
        if recursive and not is_limited:  # The trash must receive each directory with its files.
            paths = _omit_descendants(paths)
        for name, result in zip(paths, self.client.delete_many(paths)):
            if not isinstance(result, IsADirectoryError):
                if isinstance(result, OSError):
                    raise result
                record_move(self, name, None)
            elif recursive and not is_limited:
                self.client.remove_tree(name)
                record_move(self, name, None)
            elif not is_limited or not list(self.client.list(name, limit=1)):
                self.client.rmdir(name)

    def _is_directory(self, path: str, entry: Entry | None) -> bool:
        """As isdir. `entry` is that of `path` itself, which may be a link."""
        return entry is not None and (entry.type == "directory"
                                      or (entry.link_target is not None and self.isdir(path)))

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None,
           **options: Any) -> None:
        """Renames each source atomically. It moves into `path2` if that is a directory."""
        self._check_writable(path1)
        if maxdepth is not None:
            raise ValueError("mv renames whole directories, so it takes no maxdepth")
        sources = []
        has_many_sources = isinstance(path1, list)
        for path in path1 if has_many_sources else [path1]:
            is_pattern = self._is_pattern(path)
            has_many_sources |= is_pattern
            if is_pattern:  # A final "**" would also match the directory before it.
                sources += _omit_descendants(self._match_pattern(
                    re.sub(r"/\*\*(/?)\Z", r"/*\1", str(path))))
            else:
                sources.append(self._strip_protocol(path))
        targets = self._strip_protocol(path2 if isinstance(path2, list) else [path2])
        items = self._follower.resolve_entries(sources + targets)
        sources, destinations = ([name for name, _ in part]
                                 for part in (items[:len(sources)], items[len(sources):]))
        self._transaction.check_no_pending_file(sources)
        if not isinstance(path2, list) and (
                has_many_sources or (sources != destinations and self._is_directory(*items[1]))
                or (str(path2).endswith("/") and not self._is_directory(*items[0]))):
            destinations = self._follower.resolve_ancestors(
                [posixpath.join(targets[0], posixpath.basename(name)) for name in sources])
        if not len(sources) == len(destinations) == len(set(destinations)):
            raise ValueError(f"mv needs a different destination for each of {len(sources)} sources")
        for source, destination in zip(sources, destinations):
            try:
                self.client.rename(source, destination, replace=True)
            except FileNotFoundError as error:
                if not is_refusal(error):
                    raise
                self.client.lookup(source)  # Raises if it is the source that is missing.
                self.makedirs(posixpath.dirname(destination), exist_ok=True)
                self.client.rename(source, destination, replace=True)
            record_move(self, source, destination)


fsspec.register_implementation("ridgeway", RidgewayFileSystem, clobber=True)
adapt_wrapper_transactions()
adapt_cache_files()
adapt_mappers()
adapt_open_file()
adapt_tar_file()
adapt_arrow_copy()
