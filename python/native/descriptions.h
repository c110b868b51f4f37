#pragma once

#include <pybind11/pybind11.h>

namespace ridgeway::python {

// Defines the functions that turn entries into the dictionaries of fsspec.
void BindDescriptions(pybind11::module_& module);

}  // namespace ridgeway::python
