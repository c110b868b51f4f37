#include "native/descriptions.h"

#include <absl/cleanup/cleanup.h>

#include "base/name_sort.h"
#include "native/entry_type.h"

namespace ridgeway::python {
namespace {

class EntryDescriber {
 public:
  py::dict Describe(py::handle path, py::handle object) const {
    const EntryFields fields = GetEntryFields(object);
    const Entry& entry = fields.entry;
    py::dict item;
    item[name_] = path;
    item[type_] = entry.is_directory() ? directory_ : file_;
    item[size_] = py::int_(entry.size);
    item[mtime_] = py::float_(static_cast<double>(entry.mtime_ns) / 1e9);
    item[id_] = py::int_(entry.id);
    item[version_] = py::int_(entry.version);
    item[locations_] = FromLocations(fields.locations);
    if (!entry.attribute_block.empty()) AddAttributes(object, item);
    return item;
  }

 private:
  static void AddAttributes(py::handle object, py::dict& item) {
    for (const char* name : {"mode", "uid", "gid", "layout", "user_attributes"}) {
      const py::object value = object.attr(name);
      if (!value.is_none() && !value.equal(py::dict())) item[name] = value;
    }
    if (const py::object target = object.attr("link_target"); !target.is_none()) {
      item["type"] = "other";
      item["islink"] = true;
      item["destination"] = target;
    }
  }

  const py::str name_{"name"}, type_{"type"}, size_{"size"}, mtime_{"mtime"}, id_{"id"},
      version_{"version"}, locations_{"locations"}, file_{"file"}, directory_{"directory"};
};

// It is never destroyed, since the interpreter may end first.
const EntryDescriber& GetDescriber() {
  static const auto* const describer = new EntryDescriber();
  return *describer;
}

// This encoding keeps the order of str, which os.fsencode does not.
std::vector<size_t> SortByName(const py::list& entries) {
  std::vector<py::object> encoded_names;
  std::vector<std::string_view> names;
  names.reserve(entries.size());
  for (const py::handle entry : entries) {
    const py::handle name = GetEntryFields(entry).name;
    const std::optional<std::string_view> ascii = ViewAscii(name);
    if (!ascii)
      encoded_names.push_back(
          StealOrRaise(PyUnicode_AsEncodedString(name.ptr(), "utf-8", "surrogatepass")));
    names.push_back(ascii ? *ascii : encoded_names.back().cast<std::string_view>());
  }
  return SortNameIndexes(names);
}

// Returns the paths or the descriptions of the entries of a listing, sorted. The garbage collector
// would traverse the growing result many times, which takes most of the time of a large listing.
py::list DescribeListing(const py::str& prefix, const py::list& listed_entries, bool has_details) {
  const py::module_ collector = py::module_::import("gc");
  const bool pauses_collector =
      listed_entries.size() > 10'000 && collector.attr("isenabled")().cast<bool>();
  if (pauses_collector) collector.attr("disable")();
  const absl::Cleanup resume_collector = [&] {
    if (pauses_collector) collector.attr("enable")();
  };
  const std::vector<size_t> order = SortByName(listed_entries);
  std::vector<size_t> ranks(order.size());
  for (size_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  // In the order of the listing, in which the entries lie in memory.
  py::list items(order.size());
  for (size_t index = 0; index < order.size(); ++index) {
    const py::object entry = listed_entries[index];
    py::object item =
        StealOrRaise(PyUnicode_Concat(prefix.ptr(), GetEntryFields(entry).name.ptr()));
    if (has_details) item = GetDescriber().Describe(item, entry);
    PyList_SET_ITEM(items.ptr(), ranks[index], item.release().ptr());
  }
  return items;
}

}  // namespace

void BindDescriptions(py::module_& module) {
  module.def("describe_entry", [](py::handle path, py::handle entry) {
    return GetDescriber().Describe(path, entry);
  });
  module.def("describe_listing", DescribeListing);
}

}  // namespace ridgeway::python
