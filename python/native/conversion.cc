#include "native/conversion.h"

#include <fmt/format.h>
#include <pybind11/stl.h>

#include "base/prefetch.h"
#include "native/attributes.h"

namespace ridgeway::python {
namespace {

// A single path is iterable too, and would be taken for a list of one-letter paths.
void RequireCollection(py::handle items, const char* parameter) {
  if (PyUnicode_Check(items.ptr()) || PyBytes_Check(items.ptr())) {
    throw py::type_error(fmt::format("{} must be an iterable, not one path", parameter));
  }
}

// Unless `replace` is null, it is a key too.
UpdateOptions ToUpdateOptions(const py::dict& fields, bool* replace = nullptr) {
  UpdateOptions options;
  for (const auto& [key, value] : fields) {
    const auto has_name = [&key = key](const char* name) {
      return PyUnicode_Check(key.ptr()) && PyUnicode_CompareWithASCIIString(key.ptr(), name) == 0;
    };
    if (has_name("locations")) {
      if (!value.is_none()) options.locations = ToLocations(value);
    } else if (has_name("if_version")) {
      options.if_version = ToOptionalUnsigned(value, "if_version");
    } else if (has_name("size")) {
      options.size = ToOptionalUnsigned(value, "size");
    } else if (has_name("mtime_ns")) {
      if (!value.is_none()) options.mtime_ns = PyLong_AsLongLong(value.ptr());
      if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    } else if (replace != nullptr && has_name("replace")) {
      *replace = value.cast<bool>();
    } else if (!PyUnicode_Check(key.ptr()) ||
               !SetAttribute(ToPath(key).bytes, value, options.attributes)) {
      throw py::type_error(
          fmt::format("the keys of {} are size, locations, mtime_ns, if_version, {}mode, uid, gid, "
                      "user_attributes, layout and link_target, not {}",
                      replace != nullptr ? "a file" : "an update",
                      replace != nullptr ? "replace, " : "", Describe(key)));
    }
  }
  return options;
}

CreateOptions ToCreateOptions(const py::dict& fields) {
  bool replace = false;
  UpdateOptions options = ToUpdateOptions(fields, &replace);
  return {options.size.value_or(0), std::move(options.locations).value_or(std::vector<Location>()),
          options.mtime_ns,         replace,
          options.if_version,       std::move(options.attributes)};
}

// The paths of a shuffled dataset are scattered in memory, so each would cost a cache miss.
void PrefetchLaterItem(py::handle items, size_t index) {
  const auto later_index = static_cast<Py_ssize_t>(index + 16);
  if (PyList_CheckExact(items.ptr()) && later_index < PyList_GET_SIZE(items.ptr())) {
    PrefetchBytes(PyList_GET_ITEM(items.ptr(), later_index), 2 * kCacheLineBytes);
  }
}

}  // namespace

std::string Describe(py::handle value) {
  return py::str(StealOrRaise(CallInterpreter(PyObject_Repr, value.ptr())));
}

Path ToPath(py::handle path) {
  if (const auto ascii = ViewAscii(path)) return {std::string(*ascii)};
  const py::object text = StealOrRaise(CallInterpreter(PyOS_FSPath, path.ptr()));
  if (PyBytes_Check(text.ptr())) return {text.cast<std::string>(), true};
  return {StealOrRaise(PyUnicode_EncodeFSDefault(text.ptr())).cast<std::string>()};
}

std::vector<std::string> ToPaths(py::handle paths) {
  RequireCollection(paths, "paths");
  std::vector<std::string> result;
  VisitItems(paths, [&](py::handle path) { result.push_back(ToPath(path).bytes); });
  return result;
}

PackedStrings PackPaths(py::handle paths) {
  RequireCollection(paths, "paths");
  PackedStrings result;
  VisitItems(paths, [&](py::handle path) {
    PrefetchLaterItem(paths, result.size());
    const std::optional<std::string_view> ascii = ViewAscii(path);
    ascii ? result.Append(*ascii) : result.Append(ToPath(path).bytes);
  });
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
      PyLong_AsUnsignedLongLong(StealOrRaise(CallInterpreter(PyNumber_Index, value.ptr())).ptr());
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
  VisitItems(locations, [&](py::handle location) {
    if (!py::isinstance<py::sequence>(location) || py::len(location) != 2) {
      throw py::type_error("a location must be a pair (server, object), not " + Describe(location));
    }
    const auto pair = py::reinterpret_borrow<py::sequence>(location);
    result.push_back({static_cast<uint32_t>(ToUnsigned(pair[0], "server", UINT32_MAX)),
                      ToUnsigned(pair[1], "object")});
  });
  return result;
}

ListPart ToListPart(py::handle part) {
  if (part.is_none()) return {};
  if (!py::isinstance<py::sequence>(part) || py::len(part) != 2) {
    throw py::type_error("part must be a pair (index, count), not " + Describe(part));
  }
  const auto pair = py::reinterpret_borrow<py::sequence>(part);
  return {static_cast<uint32_t>(ToUnsigned(pair[0], "the part index", UINT32_MAX)),
          static_cast<uint32_t>(ToUnsigned(pair[1], "the part count", UINT32_MAX))};
}

std::vector<NewFile> ToNewFiles(py::handle files) {
  RequireCollection(files, "files");
  std::vector<NewFile> result;
  VisitItems(files, [&](py::handle file) {
    if (!py::isinstance<py::tuple>(file)) {
      result.push_back({ToPath(file).bytes});
      return;
    }
    const auto fields = py::reinterpret_borrow<py::tuple>(file);
    if (fields.size() != 2 && fields.size() != 3) {
      throw py::type_error("a file must be a path, (path, size) or (path, size, locations), not " +
                           Describe(file));
    }
    if (fields.size() == 2 && py::isinstance<py::dict>(fields[1])) {
      result.push_back({ToPath(fields[0]).bytes, ToCreateOptions(fields[1])});
      return;
    }
    result.push_back({ToPath(fields[0]).bytes, {.size = ToUnsigned(fields[1], "size")}});
    if (fields.size() == 3) result.back().options.locations = ToLocations(fields[2]);
  });
  return result;
}

std::vector<FileUpdate> ToFileUpdates(py::handle updates) {
  RequireCollection(updates, "updates");
  std::vector<FileUpdate> result;
  VisitItems(updates, [&](py::handle update) {
    const auto pair = py::reinterpret_borrow<py::sequence>(update);
    if (!py::isinstance<py::sequence>(update) || py::len(update) != 2 ||
        !py::isinstance<py::dict>(pair[1])) {
      throw py::type_error("an update must be a pair (path, dict), not " + Describe(update));
    }
    result.push_back({ToPath(pair[0]).bytes, ToUpdateOptions(pair[1])});
  });
  return result;
}

py::object FromError(const Status& error, const Path* path) {
  return CallPython("ridgeway._errors", "create_error", GetErrorName(error.code()),
                    FromPath(error.message(), false),
                    path != nullptr ? FromPath(path->bytes, path->is_bytes) : py::none());
}

void RaiseError(const Status& error, const Path* path) {
  const py::object exception = FromError(error, path);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

}  // namespace ridgeway::python
