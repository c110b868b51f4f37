"""The one place at which the fsspec file system resolves symbolic links."""

from __future__ import annotations

import errno
import functools
import itertools
import re
from collections.abc import Callable, Collection, Iterator
from typing import List, TypeVar

from ridgeway import Client, Entry, _native
from ridgeway._errors import create_error, is_refusal

Item = TypeVar("Item")

# The errors that prove that a path does not exist. fsspec's base class treats every OSError as one
# of these, an unavailable shard included.
MISSING_PATH_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP)

# A link in the trash fails with EINVAL: its target is not defined there.
DANGLING_LINK_ERRNOS = (*MISSING_PATH_ERRNOS, errno.EINVAL)

# As in LocalFileSystem, a listing gives such a link the size 0.
UNREADABLE_TARGET_ERRNOS = (*DANGLING_LINK_ERRNOS, errno.EACCES)

# Below a link, a change fails with ENOTDIR or with an error of a check that precedes that one.
_CONCLUSIVE_ERRNOS = (errno.ENOENT, errno.EISDIR, errno.ENOTEMPTY, errno.EAGAIN)

_FINAL_DOTS = re.compile(r"(?:/+\.)+\Z")


def create_missing_path_error(path: str) -> OSError:
    return create_error("not_found", "no such file or directory", path)


class LinkFollower:
    """A path without a link takes one lookup."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def resolve(self, path: str, follows_last_link: bool = True) -> tuple[str, Entry | None]:
        """Returns the path without links, and its entry. Only not_found gives the entry None.

        Any number of the last components of the returned path may then be missing.
        """
        return _native.resolve_links(self._client._get_connection(), path, follows_last_link)

    def resolve_existing(self, path: str, follows_last_link: bool = True) -> tuple[str, Entry]:
        resolved_path, entry = self.resolve(path, follows_last_link)
        if entry is None:
            raise create_missing_path_error(path)
        return resolved_path, entry

    def change_entry(self, path: str, change: Callable[[str], object]) -> None:
        """Calls `change` with the path that unlink(2) would change. No link means no lookup."""
        try:
            change(path)
            return
        except OSError as error:
            if (not is_refusal(error) or error.errno in _CONCLUSIVE_ERRNOS
                    or (resolved_path := self.resolve_ancestors([path])[0]) == path):
                raise
        change(resolved_path)

    def resolve_ancestors(self, paths: List[str]) -> List[str]:
        return [resolved_path for resolved_path, _ in self.resolve_entries(paths)]

    def resolve_entries(self, paths: List[str]) -> List[tuple[str, Entry | None]]:
        """Returns the paths and entries that unlink(2) or rename(2) would change. Takes one batch.

        A final "/." stays, so that the change of "link/." fails instead of reaching the target.
        """
        stems = [_FINAL_DOTS.sub("", path) if path.endswith("/.") else path for path in paths]
        results = _native.resolve_links_of_many(self._client._get_connection(),
                                                [stem or "/" for stem in stems], False)
        items = []
        for path, stem, result in zip(paths, stems, results):
            if isinstance(result, OSError):
                raise result
            items.append((result[0] + path[len(stem):], result[1]))
        return items

    def find_targets(self, paths: List[str],
                     ignored_errnos: Collection[int] = ()) -> List[Entry | None]:
        """Takes one batch. A path that is missing, or that has an ignored error, gives None."""
        return [None if isinstance(target, OSError) else target
                for target in self.find_targets_or_errors(paths, ignored_errnos)]

    def find_targets_or_errors(self, paths: List[str],
                               returned_errnos: Collection[int]) -> List[Entry | OSError | None]:
        """Takes one batch. A missing path gives None. Raises each error that it does not return."""
        results = _native.resolve_links_of_many(self._client._get_connection(), paths, True)
        for result in results:
            if isinstance(result, OSError) and result.errno not in returned_errnos:
                raise result
        return [result if isinstance(result, OSError) else result[1] for result in results]

    def lookup(self, path: str) -> Entry:
        return self.resolve_existing(path)[1]

    def resolve_path(self, path: str) -> str:
        return self.resolve_existing(path)[0]

    def sum_sizes(self, directory: str) -> int:
        """The shards sum the files below `directory`. A link counts with its size in a listing."""
        size_bytes, link_paths = next(self.scan_directory(directory, lambda root: iter([
            _native.sum_sizes_and_list_links(self._client._get_connection(), root)])))
        targets = self.find_targets(link_paths, UNREADABLE_TARGET_ERRNOS)
        return size_bytes + sum(target.size for target in targets if target is not None)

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
        return scan(self.resolve_path(path))
