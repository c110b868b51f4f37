#pragma once

#include <span>

#include "native/conversion.h"

// The Python class Entry. It uses the C API, because pybind11 takes longer to create an instance
// and to read a property than the cluster takes to look up a path of a batch.
namespace ridgeway::python {

void BindEntry(py::module_& module);

// The contents of a Python Entry. They are valid as long as that object.
struct EntryFields {
  const Entry& entry;  // Its `locations` may be empty.
  std::span<const Location> locations;
  py::handle name;
};

EntryFields GetEntryFields(py::handle object);

py::object FromLocations(std::span<const Location> locations);
py::object FromEntry(Entry entry, const std::optional<Path>& name = std::nullopt);

// Has None for each empty string.
py::list FromEncodedEntries(const PackedStrings& entries);

}  // namespace ridgeway::python
