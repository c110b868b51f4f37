"""Stores the writers that are still open when the interpreter or a forked worker exits.

Their own finalizers would run too late, or never: an exiting interpreter has stopped the threads of
the object store, and can neither import a module nor call `open`.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import io
import sys
import traceback
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

import fsspec.asyn

from ridgeway._finalizers import (call_after_exit_handlers, call_at_forked_worker_exit,
                                  finalize_owners)

if TYPE_CHECKING:
    from ridgeway._writers import FileWriter

# The values are the writers' outputs. The cycle collector must not close a compressor before the
# finalizer of a text wrapper has written to it.
open_writers: weakref.WeakKeyDictionary[FileWriter, object] = weakref.WeakKeyDictionary()


class _InlineExecutor(ThreadPoolExecutor):
    """At the exit, thread pools refuse work, such as an asynchronous store's name resolution."""

    def submit(self, function: Callable[..., Any], /, *arguments: Any,
               **options: Any) -> Future[Any]:
        future: Future[Any] = Future()
        try:
            future.set_result(function(*arguments, **options))
        except Exception as error:
            future.set_exception(error)
        return future


def _list_arrow_streams() -> list[Any]:
    """Returns all that buffer bytes, since the collector cannot see which file each one has."""
    if (pyarrow := sys.modules.get("pyarrow")) is None:
        return []
    stream_types = (pyarrow.CompressedOutputStream, pyarrow.BufferedOutputStream)
    objects = gc.get_referents(*gc.get_objects())
    return [item for stream_type in stream_types for item in objects if type(item) is stream_type]


def _store_open_writers(is_forked_worker: bool = False) -> None:
    with contextlib.ExitStack() as locks:
        writers = [writer for reference in open_writers.keyrefs()
                   if (writer := reference()) is not None and writer.lock_for_exit(locks)]
        if not writers:
            return
        with contextlib.suppress(RuntimeError):  # Python 3.12 cannot start the loop's thread now.
            fsspec.asyn.get_loop().set_default_executor(_InlineExecutor())
        # A worker's other objects may be copies, whose finalizers would damage the parent's files.
        streams = [] if is_forked_worker else _list_arrow_streams()
        finalize_owners(writers + streams, io.IOBase if is_forked_worker else object)
        for writer in writers:
            writer.is_unclosed = True
        for stream in streams:
            with contextlib.suppress(OSError, ValueError):  # A failed write discards its file.
                stream.close()
        with contextlib.redirect_stderr(sys.__stderr__):  # sys.stderr may be one of `writers`.
            for writer in writers:
                try:
                    writer.finalize()
                except Exception:
                    with contextlib.suppress(OSError, ValueError):
                        traceback.print_exc()


call_after_exit_handlers(_store_open_writers)
call_at_forked_worker_exit(functools.partial(_store_open_writers, is_forked_worker=True))
