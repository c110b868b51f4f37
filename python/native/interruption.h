#pragma once

#include "native/interpreter_calls.h"

namespace ridgeway::python {

// The state of this thread during a GilRelease. CPython forgets it when the interpreter exits.
inline thread_local PyThreadState* released_thread_state = nullptr;

class GilRelease {
 public:
  GilRelease() { released_thread_state = PyEval_SaveThread(); }
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() { CallInterpreter(PyEval_RestoreThread, released_thread_state); }
};

// Runs the pending signal handlers. If one raises, its exception stays set in this thread.
inline bool CheckSignals() {
  CallInterpreter(PyEval_RestoreThread, released_thread_state);
  const bool has_raised = PyErr_CheckSignals() != 0;
  PyEval_SaveThread();
  return has_raised;
}

// The handler's exception may be the error of a call of its own, which says nothing about this one.
[[noreturn]] inline void RaiseInterruption() {
  py::error_already_set error;
  if (py::hasattr(error.value(), "_is_refusal")) py::delattr(error.value(), "_is_refusal");
  error.restore();
  throw py::error_already_set();
}

// Runs `open`, which may call CheckSignals while it waits for a name server, without the GIL.
template <typename Function>
auto OpenWithoutGil(Function open) {
  auto result = [&] {
    const GilRelease release;
    return open();
  }();
  if (PyErr_Occurred() != nullptr) RaiseInterruption();
  return result;
}

}  // namespace ridgeway::python
