"""The local files that simplecache and filecache upload to Ridgeway when they are closed."""

from __future__ import annotations

import contextlib
import errno
import functools
from typing import Any

from fsspec.implementations.cached import LocalTempFile

from ridgeway._call_stack import find_close_exception
from ridgeway._wrappers import create_open_file_error, find_wrapped_ridgeway


class CacheFile(LocalTempFile):
    """Takes part in Ridgeway's transaction, and leaves no cached copy after a failure."""

    closed: bool
    is_discarded = False
    _is_rolled_back = False

    def is_pending(self) -> bool:
        return not self.closed

    def close(self) -> None:
        if self._is_rolled_back:
            raise OSError(errno.ECANCELED, "the file's transaction has failed", self.path)
        if self.closed:
            return
        try:
            if (error := find_close_exception()) is not None:
                raise error
            super().close()
        except BaseException:
            self.discard()
            raise

    def discard(self) -> None:
        self.closed = self.is_discarded = True
        with contextlib.suppress(OSError):
            super().discard()

    def prepare_commit(self) -> None:
        if not self.closed:
            raise create_open_file_error(self.path)

    def end_transaction(self, commits: bool) -> None:
        """The upload has its own writer, which the transaction commits."""
        if not commits and not self.is_discarded:
            self._is_rolled_back = not self.closed
            self.discard()


def adapt_cache_files() -> None:
    initialize_file = LocalTempFile.__init__

    @functools.wraps(initialize_file)
    def initialize_cache_file(file: Any, fs: Any, *arguments: Any, **options: Any) -> None:
        file_system = find_wrapped_ridgeway(fs)
        if file_system is None:
            return initialize_file(file, fs, *arguments, **options)
        pending_files = file_system.transaction.find_pending_files()
        initialize_file(file, fs, *arguments, **options)
        file.__class__ = CacheFile
        if pending_files is not None:
            pending_files.add_file(file)

    LocalTempFile.__init__ = initialize_cache_file
