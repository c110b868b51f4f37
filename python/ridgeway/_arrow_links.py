"""Makes pyarrow's listings of Ridgeway follow symbolic links, as those of a local path do.

fsspec lists a link with the type "other", which pyarrow omits from a dataset without an error.
"""

from __future__ import annotations

import errno
import functools
import posixpath
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any

from ridgeway._links import UNREADABLE_TARGET_ERRNOS
from ridgeway._wrappers import find_wrapped_ridgeway, list_layer_paths, list_layers


def _follow_links(module: ModuleType, file_system: Any, list_files: Callable[[Any], list[Any]],
                  selector: Any, linking_directories: tuple[str, ...] = ()) -> Iterator[Any]:
    """`linking_directories` are the resolved parents of the links that led to `selector`."""
    follower = list_layers(file_system)[-1]._follower
    infos = list_files(selector)
    yield from (info for info in infos if info.type != module.FileType.Unknown)
    links = [info for info in infos if info.type == module.FileType.Unknown]
    link_paths = [list_layer_paths(file_system, link.path)[-1] for link in links]
    targets = follower.find_targets_or_errors(link_paths, UNREADABLE_TARGET_ERRNOS)
    for link, link_path, target in zip(links, link_paths, targets):
        if isinstance(target, OSError) and target.errno == errno.EACCES:
            # A dataset then fails when it opens the link, unless it ignores that name.
            yield module.FileInfo(link.path, module.FileType.File)
        elif target is None or isinstance(target, OSError):
            yield link
        elif target.type == "file":
            yield module.FileInfo(link.path, module.FileType.File, size=target.size,
                                  mtime_ns=target.mtime_ns)
        else:
            yield module.FileInfo(link.path, module.FileType.Directory, mtime_ns=target.mtime_ns)
            if not selector.recursive:
                continue
            directories = (*linking_directories,
                           follower.resolve_path(posixpath.dirname(link_path)))
            target_prefix = posixpath.join(follower.resolve_path(link_path), "")
            # Otherwise the target contains one of the links, and the listing would not end.
            if not any(f"{directory}/".startswith(target_prefix) for directory in directories):
                yield from _follow_links(module, file_system, list_files,
                                         module.FileSelector(link.path, recursive=True),
                                         directories)


def adapt_arrow_listings(module: ModuleType) -> None:
    """`module` is pyarrow.fs."""
    list_files = module.FSSpecHandler.get_file_info_selector

    @functools.wraps(list_files)
    def list_linked_files(handler: Any, selector: Any) -> list[Any]:
        if find_wrapped_ridgeway(handler.fs) is None:
            return list_files(handler, selector)
        return list(_follow_links(module, handler.fs, functools.partial(list_files, handler),
                                  selector))

    module.FSSpecHandler.get_file_info_selector = list_linked_files
