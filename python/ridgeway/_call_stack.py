"""Reads from the call stack whether the program itself closes a writer.

Other libraries also call `close` after an error and from their finalizers, and pass no argument
that says so.
"""

from __future__ import annotations

import ctypes
import dis
import functools
import gc
import io
import itertools
import sys
import traceback
from collections.abc import Iterator
from contextlib import AsyncExitStack, ExitStack
from types import CodeType, FrameType

from fsspec.core import OpenFile

from ridgeway import _native

# The context managers of these packages close their file however the block has ended.
_WRAPPER_PACKAGES = {"codecs", "contextlib", "fsspec", "pandas", "pyarrow", "torch"}

# The compressors and archive writers of these packages do not close a file that they were passed.
_ENCODER_PACKAGES = ("bz2", "gzip", "lzma", "pyarrow", "tarfile", "zipfile")

_OPEN_FILE_ENTER_CODE = OpenFile.__enter__.__code__  # Before adapt_open_file wraps it.

_EXIT_STACK_CODES = (ExitStack.__exit__.__code__, AsyncExitStack.__aexit__.__code__)

# arrow::io::internal::CloseFromDestructor, which Arrow's buffered and compressed streams call.
_ARROW_DESTRUCTOR_SYMBOL = b"5arrow2io8internal19CloseFromDestructor"
_ARROW_CLOSE_SYMBOL = b"5arrow2py14PyOutputStream5Close"
_MAX_NATIVE_FRAME_COUNT = 40

_libc = ctypes.CDLL(None)
_libc.backtrace_symbols.restype = ctypes.POINTER(ctypes.c_char_p)

gc.callbacks.append(_native.record_collection_phase)


def _get_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _walk_callers() -> Iterator[FrameType]:
    """Yields the frames from the caller of this package outwards."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    return itertools.dropwhile(lambda frame: _get_package(frame) == "ridgeway", frames)


def _list_callers_in(*packages: str) -> list[FrameType]:
    """Returns the frames of `packages` between this package and the first other caller."""
    frames = itertools.takewhile(lambda frame: _get_package(frame) in (*packages, "ridgeway"),
                                 _walk_callers())
    return [frame for frame in frames if _get_package(frame) in packages]


@functools.lru_cache(maxsize=4096)
def _describe_native_address(address: int) -> bytes:
    """Is cached, because glibc searches all symbols of the address's library."""
    symbols = _libc.backtrace_symbols(ctypes.byref(ctypes.c_void_p(address)), 1)
    try:
        return symbols[0] if symbols else b""
    finally:
        _libc.free(symbols)


def read_native_symbols() -> list[bytes]:
    """Describes the innermost native frames of this thread."""
    addresses = (ctypes.c_void_p * _MAX_NATIVE_FRAME_COUNT)()
    frame_count = _libc.backtrace(addresses, len(addresses))
    return [_describe_native_address(address) for address in addresses[:frame_count]]


def _find_block_exception(frame: FrameType) -> BaseException | None:
    """Returns the exception that `frame` is passing to the __exit__ of a context manager."""
    if frame.f_code in _EXIT_STACK_CODES:  # A callback may have suppressed or replaced it.
        variables = frame.f_locals
        return variables["exc"] if "exc" in variables else variables["exc_details"][1]
    is_failed = frame.f_code.co_code[frame.f_lasti] == dis.opmap["WITH_EXCEPT_START"]
    return sys.exc_info()[1] if is_failed else None


def list_block_exceptions() -> list[BaseException]:
    """Returns the exception of each failed `with` block that is exiting, from the innermost."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))]
    return [error for callee, frame in zip(frames, frames[1:])
            if callee.f_code not in _EXIT_STACK_CODES
            and (error := _find_block_exception(frame)) is not None]


def _is_delegating_exit(frame: FrameType) -> bool:
    """True if `frame` has loaded an attribute `__exit__` more recently than one named `close`."""
    names = [instruction.argval for instruction in dis.get_instructions(frame.f_code)
             if instruction.offset < frame.f_lasti and instruction.opcode in dis.hasname
             and instruction.argval in ("__exit__", "close")]
    return names[-1:] == ["__exit__"]


def is_called_by_wrapper() -> bool:
    """False if the program itself called `close`, be it that of a library's writer.

    A wrapper in C has no frame of its own.
    """
    for frame in _walk_callers():
        if _get_package(frame) == "contextlib" or _find_block_exception(frame) is not None:
            return True
        if _get_package(frame) not in (*_WRAPPER_PACKAGES, "ridgeway"):
            return not _list_callers_in(*_WRAPPER_PACKAGES) and _is_delegating_exit(frame)
    return False


def is_called_by_failed_wrapper_block() -> bool:
    """True if the caller is a library's wrapper or encoder that ends its failed `with` block."""
    for frame in _walk_callers():
        if _find_block_exception(frame) is not None:
            return True
        if _get_package(frame) not in (*_WRAPPER_PACKAGES, *_ENCODER_PACKAGES, "ridgeway"):
            break
    return False


def list_fsspec_callers() -> list[CodeType]:
    return [frame.f_code for frame in _list_callers_in("fsspec")]


def list_wrapper_exits(*other_packages: str) -> list[BaseException | None]:
    """Returns the exception that each calling __exit__ of a library's file or writer has got.

    The call may pass through `other_packages`, and through a subclass's override of `close`.
    """
    exits = []
    closing_object = None
    for frame in _walk_callers():
        name = frame.f_code.co_name
        if _get_package(frame) in _WRAPPER_PACKAGES - {"contextlib"}:
            if name == "__exit__":
                exits.append(frame.f_locals)
            elif name == "close":
                closing_object = frame.f_locals.get("self")
        elif _get_package(frame) not in (*other_packages, "ridgeway") and (
                name != "close" or closing_object is None
                or frame.f_locals.get("self") is not closing_object):
            break
    return [next((value for value in (*variables.values(), *variables.get("args", ()))
                  if isinstance(value, BaseException)), None) for variables in exits]


def find_wrapper_exception() -> BaseException | None:
    return next((error for error in list_wrapper_exits() if error is not None), None)


def is_below_finalizer() -> bool:
    return (_native.is_thread_collecting() or sys.is_finalizing()
            or any(b"PyObject_CallFinalizer" in symbol or _ARROW_DESTRUCTOR_SYMBOL in symbol
                   for symbol in read_native_symbols()))


def is_called_by_open_file_block() -> bool:
    callers = list_fsspec_callers()
    return _OPEN_FILE_ENTER_CODE in callers and OpenFile.open.__code__ not in callers


def is_called_by_zip_file_system(method_name: str) -> bool:
    return any(frame.f_globals["__name__"] == "fsspec.implementations.zip"
               and frame.f_code.co_name == method_name
               for frame in _list_callers_in("fsspec", "zipfile"))


def is_called_by_cache_download() -> bool:
    """The lambda of a cache only forwards a call, such as the program's `get`."""
    return any(frame.f_globals["__name__"] == "fsspec.implementations.cached"
               and frame.f_code.co_name != "<lambda>" for frame in _list_callers_in("fsspec"))


def is_called_by_zip_member_close() -> bool:
    return any(frame.f_code.co_name == "close" and isinstance(frame.f_locals["self"], io.IOBase)
               for frame in _list_callers_in("zipfile"))


def is_called_by_encoder_close(file: object) -> bool:
    """True if the program, and no finalizer, closes an encoder that writes directly to `file`."""
    frames = {frame.f_code.co_name: frame
              for frame in reversed(_list_callers_in(*_ENCODER_PACKAGES))}
    if "close" not in frames or "__del__" in frames:
        return False
    variables = frames["close"].f_locals
    attributes = getattr(variables.get("self"), "__dict__", {})
    return (not attributes.get("_finalizing")  # Set by the finalizer of io.IOBase.
            and any(value is file for value in (*variables.values(), *attributes.values())))


def list_call_sites() -> list[tuple[int, int]]:
    """Identifies each calling frame and its instruction, from the innermost. Never empty."""
    return [(id(frame), frame.f_lasti) for frame in _walk_callers()] or [(0, 0)]


def _is_arrow_closed_by_native_finalizer(symbols: bytes) -> bool:
    """True if the finalizer of a wrapper in C, such as io.TextIOWrapper, closes an Arrow stream."""
    _, arrow_symbol, callers = symbols.partition(_ARROW_CLOSE_SYMBOL)
    if not arrow_symbol:
        return False
    if b"PyObject_CallFinalizer" in callers.partition(b"PyEval_EvalFrame")[0]:
        return True
    # The functions of the cycle collector have no dynamic symbols.
    return ((_native.is_thread_collecting() or sys.is_finalizing())
            and all(frame.f_code.co_name != "__del__" and _get_package(frame) != "weakref"
                    for frame in _walk_callers()))


def is_called_by_finalizer() -> bool:
    """True if pyarrow calls `close` for a stream, a writer or a wrapper that nobody has closed."""
    if "pyarrow" not in sys.modules and not sys.is_finalizing():
        return False
    symbols = b"\n".join(read_native_symbols())
    return (any(frame.f_code.co_name == "__del__" for frame in _list_callers_in("pyarrow"))
            or _ARROW_DESTRUCTOR_SYMBOL in symbols or _is_arrow_closed_by_native_finalizer(symbols))
