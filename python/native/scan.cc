#include "native/scan.h"

#include <variant>

#include "base/path.h"
#include "native/backend.h"
#include "native/conversion.h"
#include "native/entry_type.h"

namespace ridgeway::python {
namespace {

using ScanOptions = std::variant<ListOptions, WalkOptions>;

// A list yields entries, and a walk yields (path, entry).
py::list ConvertPage(Result<EntryPage> page, const Path& root, bool is_walk) {
  py::list items;
  for (NamedEntry& item : GetValueOrRaise(std::move(page), &root)) {
    const Path name{is_walk ? std::string(GetBaseName(item.name)) : std::move(item.name),
                    root.is_bytes};
    const py::object entry = FromEntry(std::move(item.entry), name);
    items.append(is_walk ? py::make_tuple(FromPath(item.name, root.is_bytes), entry) : entry);
  }
  return items;
}

class PythonScan {
 public:
  PythonScan(std::shared_ptr<Backend> backend, Path root, ScanOptions options)
      : backend_(std::move(backend)), state_(new State{std::move(root), std::move(options)}) {}
  PythonScan(const PythonScan&) = delete;
  PythonScan& operator=(const PythonScan&) = delete;

  // In a forked child the state leaks together with the backend.
  ~PythonScan() {
    if (!backend_->IsInherited()) backend_->Post([state = state_] { delete state; });
  }

  // The caller must not read again before the result, or after an exception.
  py::object ReadPage() {
    if (backend_->IsInherited()) {
      throw std::runtime_error("an iterator of list or walk cannot be used after fork");
    }
    return backend_->Execute([state = state_](AsyncClient& client, const Completion& complete) {
      const auto* const walk_options = std::get_if<WalkOptions>(&state->options);
      const bool is_walk = walk_options != nullptr;
      if (!state->scan) {
        state->scan = is_walk
                          ? client.Walk(state->root.bytes, *walk_options)
                          : client.List(state->root.bytes, std::get<ListOptions>(state->options));
      }
      state->scan->ReadPage([root = state->root, is_walk, complete](Result<EntryPage> page) {
        complete([root, is_walk, page = std::move(page)]() mutable {
          return ConvertPage(std::move(page), root, is_walk);
        });
      });
    });
  }

 private:
  // Used and destroyed only with exclusive access to the client.
  struct State {
    Path root;
    ScanOptions options;
    std::unique_ptr<AsyncScan> scan;
  };

  std::shared_ptr<Backend> backend_;
  State* state_;
};

}  // namespace

void BindScan(py::module_& module) {
  py::class_<PythonScan>(module, "Scan").def("read_page", &PythonScan::ReadPage);
  module.def("start_list", [](std::shared_ptr<Backend> backend, py::handle path, py::handle limit,
                              py::handle part, py::handle prefix, bool sort) {
    const std::optional<uint64_t> entry_count = ToOptionalUnsigned(limit, "limit");
    if (entry_count == 0) throw py::value_error("limit must be None or at least 1");
    return std::make_unique<PythonScan>(
        std::move(backend), ToPath(path),
        ListOptions{entry_count.value_or(0), ToListPart(part),
                    prefix.is_none() ? "" : ToPath(prefix).bytes, sort});
  });
  module.def("start_walk", [](std::shared_ptr<Backend> backend, py::handle path, py::handle server,
                              py::handle part, bool sort) {
    return std::make_unique<PythonScan>(
        std::move(backend), ToPath(path),
        WalkOptions{ToOptionalUnsigned(server, "server", UINT32_MAX), ToListPart(part), sort});
  });
}

}  // namespace ridgeway::python
