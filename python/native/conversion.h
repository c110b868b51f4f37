#pragma once

#include <pybind11/pybind11.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "client/calls/packed_lookups.h"
#include "native/interpreter_calls.h"
#include "ridgeway/operations.h"
#include "ridgeway/status.h"

// Conversions between Python objects and the types of the C++ client. Each needs the GIL.
namespace ridgeway::python {

// As in the os module, names and paths in a result are bytes if the argument was bytes.
struct Path {
  std::string bytes;
  bool is_bytes = false;
};

// Returns the bytes of an ASCII str, which need no encoding.
inline std::optional<std::string_view> ViewAscii(py::handle text) {
  if (!PyUnicode_CheckExact(text.ptr()) || !PyUnicode_IS_COMPACT_ASCII(text.ptr())) {
    return std::nullopt;
  }
  return std::string_view(static_cast<const char*>(PyUnicode_DATA(text.ptr())),
                          PyUnicode_GET_LENGTH(text.ptr()));
}

// Converts as os.fsencode does.
Path ToPath(py::handle path);
std::vector<std::string> ToPaths(py::handle paths);
PackedStrings PackPaths(py::handle paths);
py::object FromPath(std::string_view path, bool is_bytes);

// The repr of `value`, for an error message.
std::string Describe(py::handle value);

// Each raises TypeError or ValueError with a message that names `parameter`.
uint64_t ToUnsigned(py::handle value, const char* parameter, uint64_t max_value = UINT64_MAX);
std::optional<uint64_t> ToOptionalUnsigned(py::handle value, const char* parameter,
                                           uint64_t max_value = UINT64_MAX);
Duration ToDuration(double seconds, const char* parameter);

std::vector<Location> ToLocations(py::handle locations);

// None, or a pair (index, count).
ListPart ToListPart(py::handle part);

// Each item is a path, a tuple (path, size) or (path, size, locations), or a pair of a path and a
// dict with the keyword arguments of `create`.
std::vector<NewFile> ToNewFiles(py::handle files);

// Each item is a pair of a path and a dict with the keyword arguments of `update`.
std::vector<FileUpdate> ToFileUpdates(py::handle updates);

// Returns the OSError for `error`, with `path` as its filename.
py::object FromError(const Status& error, const Path* path = nullptr);
[[noreturn]] void RaiseError(const Status& error, const Path* path = nullptr);

template <typename T>
T GetValueOrRaise(Result<T> result, const Path* path = nullptr) {
  if (!result.ok()) RaiseError(result.status(), path);
  return *std::move(result);
}

}  // namespace ridgeway::python
