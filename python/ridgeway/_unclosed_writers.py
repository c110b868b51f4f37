"""Stores the writers that are still open when the interpreter exits.

Their own finalizers would run too late, or never: an exiting interpreter has stopped the threads of
the object store, and can neither import a module nor call `open`.
"""

from __future__ import annotations

import contextlib
import gc
import itertools
import sys
import traceback
import weakref
from typing import TYPE_CHECKING, Any

from ridgeway._finalizers import call_after_exit_handlers, finalize_owners

if TYPE_CHECKING:
    from ridgeway._writers import FileWriter

# The values are the writers' outputs. The cycle collector must not close a compressor before the
# finalizer of a text wrapper has written to it.
open_writers: weakref.WeakKeyDictionary[FileWriter, object] = weakref.WeakKeyDictionary()


class WriteOrder:
    """Numbers this process's writers of one path, so that a late finalizer undoes no retry."""

    def __init__(self) -> None:
        self.sequences = itertools.count(1)
        self.last_overwrite_sequence = 0


write_orders: weakref.WeakValueDictionary[object, WriteOrder] = weakref.WeakValueDictionary()


def _list_arrow_streams() -> list[Any]:
    """Returns all that buffer bytes, since the collector cannot see which file each one has."""
    if (pyarrow := sys.modules.get("pyarrow")) is None:
        return []
    stream_types = (pyarrow.CompressedOutputStream, pyarrow.BufferedOutputStream)
    objects = gc.get_referents(*gc.get_objects())
    return [item for stream_type in stream_types for item in objects if type(item) is stream_type]


def _store_open_writers() -> None:
    with contextlib.ExitStack() as locks:
        writers = [writer for reference in open_writers.keyrefs()
                   if (writer := reference()) is not None and writer.lock_for_exit(locks)]
        if not writers:
            return
        streams = _list_arrow_streams()
        finalize_owners(writers + streams)
        for writer in writers:
            writer.is_unclosed = True
        for stream in streams:
            with contextlib.suppress(OSError, ValueError):  # A failed write discards its file.
                stream.close()
        for writer in writers:
            try:
                writer.finalize()
            except Exception:
                traceback.print_exc()


call_after_exit_handlers(_store_open_writers)
