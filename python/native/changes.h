#pragma once

#include <pybind11/pybind11.h>

namespace ridgeway::python {

// Defines the operations of the change feed and of watches. Each takes a Backend.
void BindChanges(pybind11::module_& module);

}  // namespace ridgeway::python
