"""Fills fsspec's whole-file caches of an object store, whose own downloads are not atomic."""

from __future__ import annotations

import contextlib
import os
import secrets

from fsspec.implementations.cached import SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.spec import AbstractFileSystem

from ridgeway._wrappers import list_layer_paths, list_layers


def _find_outer_cache(file_system: AbstractFileSystem,
                      path: str) -> tuple[AbstractFileSystem, str] | None:
    """Returns the first whole-file cache among the layers of `file_system`, and its `path`."""
    for index, layer in enumerate(list_layers(file_system)):
        if isinstance(layer, WholeFileCacheFileSystem) and not layer.compression:
            return layer, list_layer_paths(file_system, path)[index]
    return None


def fill_object_cache(file_system: AbstractFileSystem, path: str,
                      checks_size: bool = False) -> bool:
    """Renames a complete copy of `path` into the cache. Returns False if it downloads nothing.

    With `checks_size`, it also replaces a partial copy, such as another program's.
    """
    if (found := _find_outer_cache(file_system, path)) is None:
        return False
    cache, path = found
    if record := cache._check_file(path):
        cached_path = record if isinstance(record, str) else record[1]
        if not checks_size or os.path.getsize(cached_path) >= cache.fs.size(path):
            return False
    fill_object_cache(cache.fs, path, checks_size)
    cache._mkcache()
    directory = cache.storage[-1]
    temporary_path = os.path.join(directory, f"staging-{secrets.token_hex(8)}")
    try:
        cache.fs.get_file(path, temporary_path)
        name = cache.hash_name(path, getattr(cache, "same_names", None))
        os.replace(temporary_path, os.path.join(directory, name))
    except BaseException:
        with contextlib.suppress(OSError):
            os.remove(temporary_path)
        raise
    cache._cache_size = None
    if not isinstance(cache, SimpleCacheFileSystem):
        cache._make_local_details(path)
        cache.save_cache()
    return True
