#include "native/conversion.h"

#include <fmt/format.h>
#include <pybind11/stl.h>

namespace ridgeway::python {
namespace {

py::object StealOrRaise(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

std::string Describe(py::handle value) { return py::repr(value); }

// A single path is iterable too, and would be taken for a list of one-letter paths.
void RequireCollection(py::handle items, const char* parameter) {
  if (PyUnicode_Check(items.ptr()) || PyBytes_Check(items.ptr())) {
    throw py::type_error(fmt::format("{} must be an iterable, not one path", parameter));
  }
}

py::list FromLocations(const std::vector<Location>& locations, py::handle location_type) {
  py::list result;
  for (const Location& location : locations) {
    result.append(location_type(location.server, location.object));
  }
  return result;
}

const char* GetTypeName(const PythonEntry& self) {
  return self.entry.is_directory() ? "directory" : "file";
}

py::object GetName(const PythonEntry& self) {
  return self.name ? FromPath(self.name->bytes, self.name->is_bytes) : py::none();
}

py::tuple GetState(const py::object& object) {
  const auto& self = object.cast<const PythonEntry&>();
  const Entry& entry = self.entry;
  return py::make_tuple(entry.id, entry.is_directory(), entry.size, entry.mtime_ns, entry.version,
                        object.attr("locations"), GetName(self));
}

PythonEntry RestoreState(const py::tuple& state) {
  return {{.id = state[0].cast<uint64_t>(),
           .type = state[1].cast<bool>() ? EntryType::kDirectory : EntryType::kFile,
           .size = state[2].cast<uint64_t>(),
           .mtime_ns = state[3].cast<int64_t>(),
           .version = state[4].cast<uint64_t>(),
           .locations = ToLocations(state[5])},
          state[6].is_none() ? std::nullopt : std::optional(ToPath(state[6]))};
}

}  // namespace

Path ToPath(py::handle path) {
  if (PyUnicode_CheckExact(path.ptr()) && PyUnicode_IS_COMPACT_ASCII(path.ptr())) {
    return {path.cast<std::string>()};
  }
  const py::object text = StealOrRaise(PyOS_FSPath(path.ptr()));
  if (PyBytes_Check(text.ptr())) return {text.cast<std::string>(), true};
  return {StealOrRaise(PyUnicode_EncodeFSDefault(text.ptr())).cast<std::string>()};
}

std::vector<std::string> ToPaths(py::handle paths) {
  RequireCollection(paths, "paths");
  std::vector<std::string> result;
  result.reserve(py::len_hint(paths));
  for (const py::handle path : paths) result.push_back(ToPath(path).bytes);
  return result;
}

py::object FromPath(std::string_view path, bool is_bytes) {
  if (is_bytes) return py::bytes(path);
  return StealOrRaise(PyUnicode_DecodeFSDefaultAndSize(path.data(), std::ssize(path)));
}

uint64_t ToUnsigned(py::handle value, const char* parameter, uint64_t max_value) {
  if (PyIndex_Check(value.ptr()) == 0) {
    throw py::type_error(fmt::format("{} must be an integer, not {}", parameter, Describe(value)));
  }
  const uint64_t number =
      PyLong_AsUnsignedLongLong(StealOrRaise(PyNumber_Index(value.ptr())).ptr());
  if (PyErr_Occurred() == nullptr && number <= max_value) return number;
  PyErr_Clear();
  throw py::value_error(
      fmt::format("{} must be from 0 to {}, not {}", parameter, max_value, Describe(value)));
}

std::optional<uint64_t> ToOptionalUnsigned(py::handle value, const char* parameter,
                                           uint64_t max_value) {
  if (value.is_none()) return std::nullopt;
  return ToUnsigned(value, parameter, max_value);
}

Duration ToDuration(double seconds, const char* parameter) {
  if (!(seconds >= 0)) {
    throw py::value_error(fmt::format("{} must be at least 0, not {}", parameter, seconds));
  }
  constexpr double kMaxSeconds = 1e9;  // Keeps infinity in the range of Duration.
  return Duration(static_cast<int64_t>(std::min(seconds, kMaxSeconds) * 1e9));
}

std::vector<Location> ToLocations(py::handle locations) {
  std::vector<Location> result;
  if (locations.is_none()) return result;
  for (const py::handle location : locations) {
    if (!py::isinstance<py::sequence>(location) || py::len(location) != 2) {
      throw py::type_error("a location must be a pair (server, object), not " + Describe(location));
    }
    const auto pair = py::reinterpret_borrow<py::sequence>(location);
    result.push_back({static_cast<uint32_t>(ToUnsigned(pair[0], "server", UINT32_MAX)),
                      ToUnsigned(pair[1], "object")});
  }
  return result;
}

std::vector<NewFile> ToNewFiles(py::handle files) {
  RequireCollection(files, "files");
  std::vector<NewFile> result;
  for (const py::handle file : files) {
    if (!py::isinstance<py::tuple>(file)) {
      result.push_back({ToPath(file).bytes});
      continue;
    }
    const auto fields = py::reinterpret_borrow<py::tuple>(file);
    if (fields.size() != 2 && fields.size() != 3) {
      throw py::type_error("a file must be a path, (path, size) or (path, size, locations), not " +
                           Describe(file));
    }
    result.push_back({ToPath(fields[0]).bytes, {.size = ToUnsigned(fields[1], "size")}});
    if (fields.size() == 3) result.back().options.locations = ToLocations(fields[2]);
  }
  return result;
}

void BindEntry(py::module_& module) {
  const py::object location_type = py::module_::import("ridgeway._types").attr("Location");
  py::class_<PythonEntry> entry_class(module, "Entry", "The attributes of a file or directory.");
  entry_class.attr("__module__") = "ridgeway";
  entry_class.def_property_readonly("id", [](const PythonEntry& self) { return self.entry.id; })
      .def_property_readonly("type", GetTypeName)
      .def_property_readonly("size", [](const PythonEntry& self) { return self.entry.size; })
      .def_property_readonly("mtime_ns",
                             [](const PythonEntry& self) { return self.entry.mtime_ns; })
      .def_property_readonly("version", [](const PythonEntry& self) { return self.entry.version; })
      .def_property_readonly("locations",
                             [location_type](const PythonEntry& self) {
                               return FromLocations(self.entry.locations, location_type);
                             })
      .def_property_readonly("name", GetName)
      .def("__hash__", [](const PythonEntry& self) { return self.entry.id; })
      .def(
          "__eq__",
          [](const PythonEntry& self, const PythonEntry& other) {
            return self.entry == other.entry;
          },
          py::is_operator())
      .def("__repr__",
           [](const py::object& self) {
             return py::str(
                        "Entry(name={0.name!r}, id={0.id}, type={0.type!r}, size={0.size}, "
                        "mtime_ns={0.mtime_ns}, version={0.version}, locations={0.locations})")
                 .format(self);
           })
      .def(py::pickle(&GetState, &RestoreState));
}

py::object FromEntry(Entry entry, std::optional<Path> name) {
  return py::cast(PythonEntry{std::move(entry), std::move(name)});
}

py::object FromError(const Status& error, const Path* path) {
  return py::module_::import("ridgeway._errors")
      .attr("create_error")(GetErrorName(error.code()), FromPath(error.message(), false),
                            path != nullptr ? FromPath(path->bytes, path->is_bytes) : py::none());
}

void RaiseError(const Status& error, const Path* path) {
  const py::object exception = FromError(error, path);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

}  // namespace ridgeway::python
