"""Orders the finalizers of a reference cycle, which Python runs in no defined order."""

from __future__ import annotations

import atexit
import gc
import sys
from collections.abc import Callable
from types import ModuleType

from ridgeway import _native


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
