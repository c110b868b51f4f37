#include "native/entry_type.h"

#include <algorithm>
#include <array>
#include <span>

#include "native/attributes.h"
#include "protocol/frame.h"

namespace ridgeway::python {
namespace {

// The locations are in `entry`, or else follow the object in its allocation.
struct EntryObject {
  PyVarObject header;
  Entry entry;
  PyObject* name;  // An owned str, bytes or None, so there can be no reference cycle.
};

// Set by BindEntry, and never freed.
PyTypeObject* entry_type = nullptr;
PyTypeObject* location_type = nullptr;

EntryObject& AsEntryObject(PyObject* object) { return *reinterpret_cast<EntryObject*>(object); }

std::span<Location> GetLocationSpan(EntryObject& object) {
  if (object.header.ob_size == 0) return object.entry.locations;
  return {reinterpret_cast<Location*>(&object + 1), static_cast<size_t>(object.header.ob_size)};
}

PyObject* AllocateEntryObject(Py_ssize_t inline_location_count) {
  PyObject* const object = PyObject_NewVar(PyObject, entry_type, inline_location_count);
  if (object == nullptr) return nullptr;
  std::construct_at(&AsEntryObject(object).entry);
  AsEntryObject(object).name = py::none().release().ptr();
  return object;
}

PyObject* CreateEntryObject(PyTypeObject* /*type*/, PyObject* /*arguments*/,
                            PyObject* /*keywords*/) {
  return AllocateEntryObject(0);
}

void DestroyEntryObject(PyObject* object) {
  PyTypeObject* const type = Py_TYPE(object);
  std::destroy_at(&AsEntryObject(object).entry);
  Py_DECREF(AsEntryObject(object).name);
  type->tp_free(object);
  Py_DECREF(type);
}

template <uint64_t Entry::*kField>
PyObject* GetUnsignedField(PyObject* self, void* /*closure*/) {
  return PyLong_FromUnsignedLongLong(AsEntryObject(self).entry.*kField);
}

PyObject* GetModificationTime(PyObject* self, void* /*closure*/) {
  return PyLong_FromLongLong(AsEntryObject(self).entry.mtime_ns);
}

PyObject* GetTypeName(PyObject* self, void* /*closure*/) {
  return PyUnicode_FromString(AsEntryObject(self).entry.is_directory() ? "directory" : "file");
}

// It takes a tenth of the time of an attribute's property.
PyObject* HasAttributes(PyObject* self, void* /*closure*/) {
  return PyBool_FromLong(!AsEntryObject(self).entry.attribute_block.empty());
}

PyObject* GetName(PyObject* self, void* /*closure*/) {
  return py::handle(AsEntryObject(self).name).inc_ref().ptr();
}

// A cluster has few storage servers, so their integers are created once.
PyObject* FromServer(uint32_t server) {
  static std::array<PyObject*, 4096> integers{};
  if (server >= integers.size()) return PyLong_FromUnsignedLong(server);
  if (integers[server] == nullptr) integers[server] = PyLong_FromUnsignedLong(server);
  Py_XINCREF(integers[server]);
  return integers[server];
}

// Returns a Location object that nothing else can see. As zip() does, this reuses an earlier result
// that the program has released, because a tuple's subclass is slow to allocate and to destroy.
// Integers form no cycle, so the garbage collector does not track the object.
PyObject* AcquirePair() {
  static std::array<PyObject*, 16> recent_pairs{};
  static size_t acquired_count = 0;
  PyObject*& pair = recent_pairs[acquired_count++ % recent_pairs.size()];
  if (pair == nullptr || Py_REFCNT(pair) > 1 || Py_TYPE(pair) != location_type) {
    PyObject* const new_pair = PyObject_GC_NewVar(PyObject, location_type, 2);
    if (new_pair == nullptr) return nullptr;
    PyTuple_SET_ITEM(new_pair, 0, nullptr);
    PyTuple_SET_ITEM(new_pair, 1, nullptr);
    py::handle(std::exchange(pair, new_pair)).dec_ref();
  }
#if PY_VERSION_HEX >= 0x030e0000
  reinterpret_cast<PyTupleObject*>(pair)->ob_hash = -1;
#endif
  return py::handle(pair).inc_ref().ptr();
}

// Does what tuple.__new__ does for a subclass, without the Python frame of Location.__new__.
PyObject* FromLocation(const Location& location) {
  auto server = py::reinterpret_steal<py::object>(FromServer(location.server));
  auto object = py::reinterpret_steal<py::object>(PyLong_FromUnsignedLongLong(location.object));
  PyObject* const pair = server && object ? AcquirePair() : nullptr;
  if (pair == nullptr) return nullptr;
  PyObject** const items = reinterpret_cast<PyTupleObject*>(pair)->ob_item;
  py::handle(std::exchange(items[0], server.release().ptr())).dec_ref();
  py::handle(std::exchange(items[1], object.release().ptr())).dec_ref();
  return pair;
}

PyObject* CreateLocationList(std::span<const Location> locations) {
  auto list = py::reinterpret_steal<py::object>(PyList_New(std::ssize(locations)));
  for (Py_ssize_t index = 0; list && index < std::ssize(locations); ++index) {
    PyObject* const pair = FromLocation(locations[index]);
    if (pair == nullptr) return nullptr;
    PyList_SET_ITEM(list.ptr(), index, pair);
  }
  return list.release().ptr();
}

PyObject* GetLocations(PyObject* self, void* /*closure*/) {
  return CreateLocationList(GetLocationSpan(AsEntryObject(self)));
}

EntryObject& CastToEntryObject(py::handle object) {
  if (PyObject_TypeCheck(object.ptr(), entry_type) == 0) throw py::type_error("expected an Entry");
  return AsEntryObject(object.ptr());
}

Entry CopyEntry(EntryObject& object) {
  Entry entry = object.entry;
  const std::span<const Location> locations = GetLocationSpan(object);
  entry.locations.assign(locations.begin(), locations.end());
  return entry;
}

py::object CompareEntries(py::handle self, py::handle other) {
  if (PyObject_TypeCheck(other.ptr(), entry_type) == 0) {
    return py::reinterpret_borrow<py::object>(Py_NotImplemented);
  }
  return py::bool_(CopyEntry(CastToEntryObject(self)) == CopyEntry(AsEntryObject(other.ptr())));
}

py::str FormatEntry(py::handle self) {
  py::list attributes;
  for (const char* name : {"mode", "uid", "gid", "link_target", "layout", "user_attributes"}) {
    const py::object value = self.attr(name);
    if (value.is_none() || value.equal(py::dict())) continue;
    attributes.append(
        py::str(name == std::string_view("mode") ? ", {}={:#o}" : ", {}={!r}").format(name, value));
  }
  return py::str(
             "Entry(name={0.name!r}, id={0.id}, type={0.type!r}, size={0.size}, "
             "mtime_ns={0.mtime_ns}, version={0.version}, locations={0.locations}{1})")
      .format(self, py::str("").attr("join")(attributes));
}

py::tuple GetState(py::handle self) {
  const Entry& entry = CastToEntryObject(self).entry;
  return py::make_tuple(entry.id, entry.is_directory(), entry.size, entry.mtime_ns, entry.version,
                        self.attr("locations"), self.attr("name"),
                        py::bytes(entry.attribute_block));
}

void SetFields(EntryObject& object, Entry entry, const std::optional<Path>& name) {
  object.header.ob_size = 0;
  object.entry = std::move(entry);
  if (!name) return;
  PyObject* const text = FromPath(name->bytes, name->is_bytes).release().ptr();
  py::handle(std::exchange(object.name, text)).dec_ref();
}

void RestoreState(py::handle self, const py::tuple& state) {
  SetFields(CastToEntryObject(self),
            {.id = state[0].cast<uint64_t>(),
             .type = state[1].cast<bool>() ? EntryType::kDirectory : EntryType::kFile,
             .size = state[2].cast<uint64_t>(),
             .mtime_ns = state[3].cast<int64_t>(),
             .version = state[4].cast<uint64_t>(),
             .locations = ToLocations(state[5]),
             // A pickle of release 0.2.0 ends before it.
             .attribute_block = state.size() > 7 ? state[7].cast<std::string>() : ""},
            state[6].is_none() ? std::nullopt : std::optional(ToPath(state[6])));
}

py::object CreateEntryClass() {
  static auto properties = std::to_array<PyGetSetDef>({
      {"id", GetUnsignedField<&Entry::id>},
      {"type", GetTypeName},
      {"size", GetUnsignedField<&Entry::size>},
      {"mtime_ns", GetModificationTime},
      {"version", GetUnsignedField<&Entry::version>},
      {"locations", GetLocations},
      {"name", GetName},
      {"_has_attributes", HasAttributes},
      {},
  });
  auto slots = std::to_array<PyType_Slot>({
      {Py_tp_doc, const_cast<char*>("The attributes of a file or directory.")},
      {Py_tp_new, reinterpret_cast<void*>(CreateEntryObject)},
      {Py_tp_dealloc, reinterpret_cast<void*>(DestroyEntryObject)},
      {Py_tp_getset, properties.data()},
      {},
  });
  PyType_Spec specification{"ridgeway.Entry", sizeof(EntryObject), sizeof(Location),
                            Py_TPFLAGS_DEFAULT, slots.data()};
  return StealOrRaise(PyType_FromSpec(&specification));
}

}  // namespace

void BindEntry(py::module_& module) {
  py::object entry_class = CreateEntryClass();
  // Without py::name, because pybind11 takes two of these names for constructors of its own
  // classes.
  const auto add_method = [&](const char* name, auto function) {
    entry_class.attr(name) = py::cpp_function(function, py::is_method(entry_class));
  };
  add_method("__init__", [](py::handle, const py::args&) {
    throw py::type_error("only a client can create an Entry");
  });
  add_method("__eq__", CompareEntries);
  add_method("__hash__", [](py::handle self) { return CastToEntryObject(self).entry.id; });
  add_method("__repr__", FormatEntry);
  add_method("__reduce__", [](py::handle self) {
    return py::make_tuple(py::module_::import("copyreg").attr("__newobj__"),
                          py::make_tuple(self.get_type()), GetState(self));
  });
  add_method("__setstate__", RestoreState);
  AddAttributeProperties(
      entry_class, [](py::handle self) -> const Entry& { return CastToEntryObject(self).entry; });
  module.attr("Entry") = entry_class;
  entry_type = reinterpret_cast<PyTypeObject*>(entry_class.release().ptr());
  py::object location_class = py::module_::import("ridgeway._types").attr("Location");
  location_type = reinterpret_cast<PyTypeObject*>(location_class.release().ptr());
}

EntryFields GetEntryFields(py::handle object) {
  EntryObject& fields = CastToEntryObject(object);
  return {fields.entry, GetLocationSpan(fields), fields.name};
}

py::object FromLocations(std::span<const Location> locations) {
  return StealOrRaise(CreateLocationList(locations));
}

py::object FromEntry(Entry entry, const std::optional<Path>& name) {
  py::object object = StealOrRaise(AllocateEntryObject(0));
  SetFields(AsEntryObject(object.ptr()), std::move(entry), name);
  return object;
}

py::list FromEncodedEntries(const PackedStrings& entries) {
  py::list objects(entries.size());
  Entry entry;
  std::vector<Location> locations;  // Their buffer is reused.
  for (size_t index = 0; index < entries.size(); ++index) {
    py::object object = py::none();
    if (!entries[index].empty()) {
      if (!DecodeReplyEntry(entries[index], entry))
        RaiseError(Status(ErrorCode::kCorruption, "lookup: malformed reply"));
      locations.swap(entry.locations);
      object = StealOrRaise(AllocateEntryObject(std::ssize(locations)));
      EntryObject& fields = AsEntryObject(object.ptr());
      fields.entry = entry;
      std::ranges::uninitialized_copy(locations, GetLocationSpan(fields));
      locations.swap(entry.locations);
    }
    PyList_SET_ITEM(objects.ptr(), index, object.release().ptr());
  }
  return objects;
}

}  // namespace ridgeway::python
