#pragma once

#include <pybind11/pybind11.h>

namespace ridgeway::python {

// Defines the private operations of the fsspec file system: those on links, and check_write.
void BindLinks(pybind11::module_& module);

}  // namespace ridgeway::python
