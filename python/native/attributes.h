#pragma once

#include "native/conversion.h"

// Conversions of an entry's optional attributes. Each needs the GIL.
namespace ridgeway::python {

// Sets the attribute `name` unless `value` is None. Returns false if no attribute has that name.
bool SetAttribute(std::string_view name, py::handle value, Attributes& attributes);

// `values` are the mode, uid, gid, user_attributes, layout and link_target, or the first of them.
Attributes ToAttributes(const py::tuple& values);

// Adds a property for each attribute to `entry_class`.
void AddAttributeProperties(py::handle entry_class, const Entry& (*get_entry)(py::handle));

}  // namespace ridgeway::python
