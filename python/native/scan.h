#pragma once

#include <pybind11/pybind11.h>

namespace ridgeway::python {

// Defines the Python class Scan, and the functions that create one on a Backend.
void BindScan(pybind11::module_& module);

}  // namespace ridgeway::python
