"""Makes pyarrow.fs.copy_files raise the error of a writer's `close`, which Arrow drops."""

from __future__ import annotations

import copy
import functools
import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

from ridgeway._arrow_links import adapt_arrow_listings
from ridgeway._wrappers import find_wrapped_ridgeway

_MODULE_NAME = "pyarrow.fs"


class _RecordingStream:
    def __init__(self, stream: Any, close_errors: list[BaseException]) -> None:
        self._stream = stream
        self._close_errors = close_errors

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def close(self) -> None:
        try:
            self._stream.close()
        except BaseException as error:
            self._close_errors.append(error)
            raise


def _record_close_errors(destination: Any, close_errors: list[BaseException]) -> Any:
    """Returns a copy of the pyarrow file system `destination` if it is Ridgeway's."""
    import pyarrow.fs

    if isinstance(destination, pyarrow.fs.SubTreeFileSystem):
        base = destination.base_fs
        recording_base = _record_close_errors(base, close_errors)
        return (destination if recording_base is base
                else pyarrow.fs.SubTreeFileSystem(destination.base_path, recording_base))
    handler: Any = getattr(destination, "handler", None)
    if find_wrapped_ridgeway(getattr(handler, "fs", None)) is None:
        return destination
    recording_handler = copy.copy(handler)
    recording_handler.open_output_stream = lambda path, metadata: pyarrow.PythonFile(
        _RecordingStream(handler.open_output_stream(path, metadata), close_errors), mode="w")
    return pyarrow.fs.PyFileSystem(recording_handler)


def _copy_checked(copy_function: Callable[..., None], source: Any, source_path: Any,
                  destination: Any, *arguments: Any, **options: Any) -> None:
    close_errors: list[BaseException] = []
    copy_function(source, source_path, _record_close_errors(destination, close_errors), *arguments,
                  **options)
    if close_errors:
        raise close_errors[0]


def _adapt_module(module: ModuleType) -> None:
    """Replaces what copy_files calls, since the program may already have imported that name."""
    for name in vars(module).keys() & {"_copy_files", "_copy_files_selector"}:
        setattr(module, name, functools.partial(_copy_checked, getattr(module, name)))
    adapt_arrow_listings(module)


class _AdaptingFinder:
    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name == _MODULE_NAME else None
        if spec is not None and spec.loader is not None:
            execute_module = spec.loader.exec_module

            def execute_and_adapt_module(module: ModuleType) -> None:
                execute_module(module)
                _adapt_module(module)

            setattr(spec.loader, "exec_module", execute_and_adapt_module)
        return spec


def adapt_arrow_copy() -> None:
    """Does not import pyarrow, which is large, but waits for the program to do so."""
    if (module := sys.modules.get(_MODULE_NAME)) is not None:
        _adapt_module(module)
    else:
        sys.meta_path.insert(0, _AdaptingFinder())
