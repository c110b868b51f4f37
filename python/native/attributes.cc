#include "native/attributes.h"

#include <pybind11/stl.h>

#include <array>

#include "base/attribute_block.h"

namespace ridgeway::python {
namespace {

UserAttributes ToUserAttributes(py::handle mapping) {
  if (!py::isinstance<py::dict>(mapping)) {
    throw py::type_error("user_attributes must be a dict, not " + Describe(mapping));
  }
  UserAttributes attributes;
  for (const auto& [name, value] : py::reinterpret_borrow<py::dict>(mapping)) {
    if (!PyUnicode_Check(name.ptr()) && !PyBytes_Check(name.ptr())) {
      throw py::type_error("the name of a user attribute must be str, not " + Describe(name));
    }
    if (!PyBytes_Check(value.ptr()) && !PyByteArray_Check(value.ptr())) {
      throw py::type_error("the value of user attribute " + Describe(name) + " must be bytes");
    }
    attributes[ToPath(name).bytes] =
        StealOrRaise(PyBytes_FromObject(value.ptr())).cast<std::string>();
  }
  return attributes;
}

Layout ToLayout(py::handle layout) {
  const bool is_pair = py::isinstance<py::tuple>(layout) && py::len(layout) == 2;
  const py::handle kind = is_pair ? PyTuple_GET_ITEM(layout.ptr(), 0) : layout;
  if (!PyUnicode_Check(kind.ptr())) {
    throw py::type_error("layout must be a ridgeway.Layout or a str, not " + Describe(layout));
  }
  return {GetValueOrRaise(ParseLayoutName(ToPath(kind).bytes)),
          is_pair ? ToUnsigned(PyTuple_GET_ITEM(layout.ptr(), 1), "stripe_bytes") : 0};
}

py::object GetLinkTarget(const Entry& entry) {
  if (!entry.is_symlink()) return py::none();
  return FromPath(*entry.GetAttributes().link_target, /*is_bytes=*/false);
}

py::object GetLayout(const Entry& entry) {
  const AttributeFields fields = AttributeFields::ParseValid(entry.attribute_block);
  if (!fields.Has(AttributeFields::kLayout)) return py::none();
  return CallPython("ridgeway._types", "Layout", GetLayoutName(fields.layout.kind),
                    fields.layout.stripe_bytes);
}

py::dict GetUserAttributes(const Entry& entry) {
  py::dict attributes;
  for (const auto& [name, value] :
       entry.GetAttributes().user_attributes.value_or(UserAttributes())) {
    attributes[FromPath(name, /*is_bytes=*/false)] = py::bytes(value);
  }
  return attributes;
}

}  // namespace

bool SetAttribute(std::string_view name, py::handle value, Attributes& attributes) {
  if (name == "mode" || name == "uid" || name == "gid") {
    (name == "mode"  ? attributes.mode
     : name == "uid" ? attributes.uid
                     : attributes.gid) =
        ToOptionalUnsigned(value, std::string(name).c_str(), UINT32_MAX);
  } else if (name == "user_attributes") {
    if (!value.is_none()) attributes.user_attributes = ToUserAttributes(value);
  } else if (name == "layout") {
    if (!value.is_none()) attributes.layout = ToLayout(value);
  } else if (name == "link_target") {
    if (!value.is_none()) attributes.link_target = ToPath(value).bytes;
  } else if (name == "shared") {
    if (!value.is_none() && !PyBool_Check(value.ptr())) {
      throw py::type_error("shared must be a bool, not " + Describe(value));
    }
    attributes.is_shared = value.ptr() == Py_True;
  } else {
    return false;
  }
  return true;
}

Attributes ToAttributes(const py::tuple& values) {
  static constexpr std::array<std::string_view, 7> kNames = {
      "mode", "uid", "gid", "user_attributes", "layout", "link_target", "shared"};
  Attributes attributes;
  for (size_t index = 0; index < std::min(values.size(), kNames.size()); ++index) {
    const py::handle value = PyTuple_GET_ITEM(values.ptr(), index);
    if (!value.is_none()) SetAttribute(kNames[index], value, attributes);
  }
  return attributes;
}

void AddAttributeProperties(py::handle entry_class, const Entry& (*get_entry)(py::handle)) {
  const auto add_property = [&](const char* name, auto get_value) {
    entry_class.attr(name) = py::handle(reinterpret_cast<PyObject*>(&PyProperty_Type))(
        py::cpp_function([=](py::handle self) { return get_value(get_entry(self)); }));
  };
  add_property("mode", [](const Entry& entry) { return entry.GetAttributes().mode; });
  add_property("uid", [](const Entry& entry) { return entry.GetAttributes().uid; });
  add_property("gid", [](const Entry& entry) { return entry.GetAttributes().gid; });
  add_property("link_target", GetLinkTarget);
  add_property("layout", GetLayout);
  add_property("user_attributes", GetUserAttributes);
  add_property("is_shared", [](const Entry& entry) { return entry.is_shared(); });
}

}  // namespace ridgeway::python
