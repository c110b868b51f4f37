#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

// While the interpreter exits, CPython ends a daemon thread that asks for the GIL by unwinding its
// stack, which would abort the process or free Python objects without the GIL. Any Python code may
// ask for the GIL, so the module runs such code through these functions. The thread sleeps instead.
namespace ridgeway::python {

namespace py = pybind11;

// `function` belongs to the C API.
template <typename Function, typename... Arguments>
auto CallInterpreter(Function function, Arguments... arguments) {
  try {
    return function(arguments...);
  } catch (...) {
    for (;;) pause();
  }
}

// Takes the result of a function of the C API that returns a new reference.
inline py::object StealOrRaise(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

// Calls the function or class `name` of the Python module `module_name`.
template <typename... Arguments>
py::object CallPython(const char* module_name, const char* name, const Arguments&... arguments) {
  const py::object callable =
      StealOrRaise(CallInterpreter(PyImport_ImportModule, module_name)).attr(name);
  return StealOrRaise(
      CallInterpreter(PyObject_CallObject, callable.ptr(), py::make_tuple(arguments...).ptr()));
}

template <typename Visitor>
void VisitItems(py::handle iterable, Visitor visit) {
  const py::object iterator = StealOrRaise(CallInterpreter(PyObject_GetIter, iterable.ptr()));
  while (PyObject* const item = CallInterpreter(PyIter_Next, iterator.ptr())) {
    visit(StealOrRaise(item));
  }
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
}

}  // namespace ridgeway::python
