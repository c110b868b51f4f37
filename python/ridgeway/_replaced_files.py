"""Keeps a file recoverable before an unclosed writer replaces it."""

from __future__ import annotations

import contextlib
import posixpath
import secrets

from fsspec.spec import AbstractBufferedFile

from ridgeway import Client
from ridgeway._contents import Contents
from ridgeway._errors import is_refusal
from ridgeway._new_object import NewObject
from ridgeway.object_store import ObjectStore


def copy_to_trash(client: Client, store: ObjectStore, path: str, contents: Contents) -> str:
    """Returns the former path of a trashed directory that holds a copy of the file `path`.

    The copy has its own object, because the replacement passes the old ones to the garbage queue.
    """
    parent, name = posixpath.split(path)
    directory = posixpath.join(parent, f".replaced-{secrets.token_hex(8)}")
    block_bytes = AbstractBufferedFile.DEFAULT_BLOCK_SIZE
    copy = NewObject(store)
    try:
        for offset in range(0, contents.entry.size, block_bytes):
            copy.write(contents.read_range(offset, offset + block_bytes))
        copy.complete_object()
        client.mkdir(directory)
    except BaseException:
        copy.delete_object()
        raise
    try:
        client.create(posixpath.join(directory, name), contents.entry.size, copy.locations,
                      contents.entry.mtime_ns)
    except OSError as error:
        if is_refusal(error):
            copy.delete_object()
        with contextlib.suppress(OSError):
            client.remove_tree(directory, permanent=True)
        raise
    client.remove_tree(directory)
    return directory
