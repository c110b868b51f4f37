"""Makes fsspec's mapper report the errors of removals from Ridgeway.

fsspec's `clear` suppresses every error, and its `del` turns every error into KeyError.
"""

from __future__ import annotations

import contextlib
import errno
import functools
from collections.abc import Callable

from fsspec.mapping import FSMap

from ridgeway._links import MISSING_PATH_ERRNOS
from ridgeway._wrappers import find_wrapped_ridgeway

_MISSING_KEY_ERRNOS = (*MISSING_PATH_ERRNOS, errno.EISDIR, errno.ENOTEMPTY)


def _is_missing_key(error: OSError) -> bool:
    return isinstance(error, FileNotFoundError) or error.errno in _MISSING_KEY_ERRNOS


def _adapt_clear(clear: Callable[[FSMap], None]) -> Callable[[FSMap], None]:
    @functools.wraps(clear)
    def remove_keys(mapper: FSMap) -> None:
        if find_wrapped_ridgeway(mapper.fs) is None:
            return clear(mapper)
        try:
            mapper.fs.rm(mapper.root, True)
        except FileNotFoundError:
            return
        with contextlib.suppress(OSError):  # The keys are gone, and a write creates the root.
            mapper.fs.mkdir(mapper.root)

    return remove_keys


def _adapt_delete(delete: Callable[[FSMap, str], None]) -> Callable[[FSMap, str], None]:
    @functools.wraps(delete)
    def remove_key(mapper: FSMap, key: str) -> None:
        try:
            delete(mapper, key)
        except KeyError as error:
            cause = error.__cause__ or error.__context__
            if (isinstance(cause, OSError) and not _is_missing_key(cause)
                    and find_wrapped_ridgeway(mapper.fs) is not None):
                raise cause from None
            raise

    return remove_key


def adapt_mappers() -> None:
    FSMap.clear = _adapt_clear(FSMap.clear)
    FSMap.__delitem__ = _adapt_delete(FSMap.__delitem__)
