"""Orders the finalizers of a reference cycle or an exit, which Python runs in no defined order."""

from __future__ import annotations

import atexit
import ctypes
import gc
import multiprocessing.util
import sys
import threading
from collections.abc import Callable, Sequence
from types import FrameType, FunctionType, ModuleType

from ridgeway import _native

# Enough for four nested wrappers, each with its attribute dictionary.
_MAX_OWNER_DEPTH = 8


class _DeferredCall:
    def __init__(self, function: Callable[[], None]) -> None:
        self._function = function

    def __del__(self) -> None:
        self._function()


# The collector passes the phase "stop" to `pop`, which releases the calls.
_calls_by_phase: dict[str, list[_DeferredCall]] = {}
gc.callbacks.append(_calls_by_phase.pop)

# An exiting interpreter collects without callbacks. It then clears the modules that are still
# referenced, starting with the last one of sys.modules.
_last_module = vars(_native)["_last_module"] = ModuleType("ridgeway._last_module")
atexit.register(sys.modules.setdefault, _last_module.__name__, _last_module)


def call_after_other_finalizers(function: Callable[[], None]) -> None:
    """Calls `function` at the end of the running collection, or at once if there is none."""
    if _native.is_thread_collecting():
        _calls_by_phase.setdefault("stop", []).append(_DeferredCall(function))
    elif sys.is_finalizing() and _last_module.__name__ is not None:
        vars(_last_module).setdefault("calls", []).append(_DeferredCall(function))
    else:
        function()


def call_after_exit_handlers(function: Callable[[], None]) -> None:
    """atexit releases the arguments of its handlers after the last one, while threads still run."""
    atexit.register(id, _DeferredCall(function))


def call_at_forked_worker_exit(function: Callable[[], None]) -> None:
    """A forked worker of multiprocessing ends with os._exit, and so runs no exit handlers."""
    def call_in_worker() -> None:
        if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
            # The worker's next step. It joins the threads, which may still write.
            threading._shutdown()  # type: ignore[attr-defined]
            function()

    def register_finalizer(_: object = None) -> None:
        multiprocessing.util.Finalize(None, call_in_worker, exitpriority=-sys.maxsize)

    register_finalizer()  # This process may already be a worker.
    multiprocessing.util.register_after_fork(sys, register_finalizer)


def finalize_owners(objects: Sequence[object], owner_type: type = object) -> None:
    """Runs the finalizers of each `owner_type` that references `objects`, from the outermost.

    Only for the exit, which would run them next. Python runs no finalizer twice.
    """
    levels = [list(objects)]
    while levels[-1] and len(levels) <= _MAX_OWNER_DEPTH:
        levels.append([owner for owner in gc.get_referrers(*levels[-1])
                       if not issubclass(type(owner), (FrameType, FunctionType, ModuleType, type))])
    for level in reversed(levels[1:]):
        for owner in level:
            if issubclass(type(owner), owner_type):
                ctypes.pythonapi.PyObject_CallFinalizer(ctypes.py_object(owner))
