"""Keeps a file recoverable before an unclosed writer replaces it."""

from __future__ import annotations

import contextlib
import errno
import posixpath
import secrets

from ridgeway import Client, Entry
from ridgeway._appends import read_blocks
from ridgeway._contents import Contents
from ridgeway._errors import is_refusal
from ridgeway._new_object import NewObject
from ridgeway._overwrites import get_inherited_attributes
from ridgeway.object_store import ObjectStore

# The service refuses a new entry with these errors, but may still accept an update.
_NO_NEW_ENTRY_ERRNOS = (errno.EACCES, errno.EDQUOT, errno.ENOSPC)


def preserve_file(client: Client, store: ObjectStore, path: str, contents: Contents) -> str:
    """Copies the file `path`, and returns a description of where the copy is.

    The copy has its own object, because the replacement passes the old ones to the garbage queue.
    """
    copy = NewObject(store, client)
    try:
        copy.writelines(read_blocks(contents.read_range, 0, contents.entry.size))
        copy.complete_object()
    except BaseException:
        copy.delete_object()
        raise
    try:
        return f"in the trash, in {_create_trashed_file(client, path, contents.entry, copy)!r}"
    except OSError as error:
        if not is_refusal(error):
            raise
        if error.errno in _NO_NEW_ENTRY_ERRNOS:
            return f"kept only in the objects {copy.locations} ({error})"
        copy.delete_object()
        raise


def _create_trashed_file(client: Client, path: str, entry: Entry, copy: NewObject) -> str:
    """Returns the former path of the trashed directory. After a refusal, no file has `copy`."""
    parent, name = posixpath.split(path)
    while True:  # The trash counts against no quota, so the copy may reach it from outside one.
        try:
            return _create_in_trashed_directory(client, parent, name, entry, copy)
        except OSError as error:
            if error.errno != errno.EDQUOT or not is_refusal(error) or parent == "/":
                raise
        parent = posixpath.dirname(parent)


def _create_in_trashed_directory(client: Client, parent: str, name: str, entry: Entry,
                                 copy: NewObject) -> str:
    directory = posixpath.join(parent, f".replaced-{secrets.token_hex(8)}")
    client.mkdir(directory)
    try:
        with copy.guard_publication():
            client.create(posixpath.join(directory, name), entry.size, copy.locations,
                          entry.mtime_ns, **get_inherited_attributes(entry))
    except OSError:
        with contextlib.suppress(OSError):
            client.remove_tree(directory, permanent=True)
        raise
    try:
        client.remove_tree(directory)
    except OSError as error:
        raise OSError(errno.EIO, "cannot move the copy to the trash", directory) from error
    return directory
