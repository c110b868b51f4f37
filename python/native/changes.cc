#include "native/changes.h"

#include <pybind11/stl.h>

#include <array>

#include "native/backend.h"
#include "native/conversion.h"
#include "native/entry_type.h"
#include "protocol/change_record.h"

namespace ridgeway::python {
namespace {

std::string ToCursor(py::handle cursor) {
  if (!PyBytes_Check(cursor.ptr()) && !PyUnicode_Check(cursor.ptr()))
    throw py::type_error("cursor must be bytes or str, not " + Describe(cursor));
  return ToPath(cursor).bytes;
}

// Calling the class would take longer than all the rest.
template <size_t kSize>
py::object CreateNamedTuple(py::handle type, std::array<py::object, kSize> items) {
  auto* const tuple_type = reinterpret_cast<PyTypeObject*>(type.ptr());
  auto tuple = py::reinterpret_steal<py::object>(tuple_type->tp_alloc(tuple_type, kSize));
  if (!tuple) throw py::error_already_set();
  for (size_t index = 0; index < kSize; ++index)
    PyTuple_SET_ITEM(tuple.ptr(), index, items[index].release().ptr());
  // No item can refer to it, and tracking it would double the time of a large batch.
  PyObject_GC_UnTrack(tuple.ptr());
  return tuple;
}

py::object FromBatch(ChangeBatch batch, bool has_byte_paths) {
  const py::object change_type = py::module_::import("ridgeway._types").attr("Change");
  std::array<py::object, static_cast<size_t>(Change::Kind::kRemoveTree) + 1> kinds;
  for (size_t index = 0; index < kinds.size(); ++index)
    kinds[index] = FromPath(GetChangeName(static_cast<Change::Kind>(index)), false);
  std::string_view credential_name;
  py::object credential = py::none();
  py::list changes(batch.changes.size());
  for (size_t index = 0; index < batch.changes.size(); ++index) {
    Change& change = batch.changes[index];
    if (change.credential != credential_name) {
      credential_name = change.credential;
      credential = credential_name.empty() ? py::none() : FromPath(credential_name, false);
    }
    changes[index] = CreateNamedTuple<6>(
        change_type,
        {kinds.at(static_cast<size_t>(change.kind)), FromPath(change.path, has_byte_paths),
         change.destination.empty() ? py::none() : FromPath(change.destination, has_byte_paths),
         FromEntry(std::move(change.entry)), credential,
         change.time_ns == 0 ? py::object(py::none()) : py::int_(change.time_ns)});
  }
  return CallPython("ridgeway._types", "ChangeBatch", changes, py::bytes(batch.cursor));
}

ResultCallback<ChangeBatch> MakeBatchCallback(const Completion& complete, const Path& path) {
  return [complete, path](Result<ChangeBatch> result) {
    complete([path, result = std::move(result)]() mutable {
      return FromBatch(GetValueOrRaise(std::move(result), &path), path.is_bytes);
    });
  };
}

py::object GetChangeCursor(Backend& backend) {
  return backend.Execute([](AsyncClient& client, const Completion& complete) {
    client.GetChangeCursor([complete](const Result<std::string>& cursor) {
      complete([cursor]() -> py::object { return py::bytes(GetValueOrRaise(cursor)); });
    });
  });
}

py::object ReadChanges(Backend& backend, py::handle cursor, py::handle path_object, double timeout,
                       py::handle limit) {
  const Path path = ToPath(path_object);
  const ReadChangesOptions options{path.bytes, ToDuration(timeout, "timeout"),
                                   ToUnsigned(limit, "limit")};
  return backend.Execute(
      [cursor = ToCursor(cursor), options, path](AsyncClient& client, const Completion& complete) {
        client.ReadChanges(cursor, options, MakeBatchCallback(complete, path));
      });
}

py::object WatchDirectory(Backend& backend, py::handle path, py::handle cursor, double interval_s,
                          std::optional<double> timeout) {
  WatchOptions options{ToCursor(cursor), ToDuration(interval_s, "interval_s")};
  if (timeout) options.timeout = ToDuration(*timeout, "timeout");
  return backend.Execute(
      [path = ToPath(path), options](AsyncClient& client, const Completion& complete) {
        client.WatchDirectory(path.bytes, options, MakeBatchCallback(complete, path));
      });
}

}  // namespace

void BindChanges(py::module_& module) {
  module.def("get_change_cursor", GetChangeCursor);
  module.def("read_changes", ReadChanges);
  module.def("watch_directory", WatchDirectory);
}

}  // namespace ridgeway::python
