#include "native/links.h"

#include <fmt/format.h>

#include "client/resolve_path.h"
#include "client/scans/tree_scan.h"
#include "client/write_check.h"
#include "native/backend.h"
#include "native/entry_type.h"

namespace ridgeway::python {
namespace {

LastLink ToLastLink(bool follows_last_link) {
  return follows_last_link ? LastLink::kFollow : LastLink::kKeep;
}

py::object FromResolvedPath(ResolvedPath resolved) {
  return py::make_tuple(FromPath(resolved.path, /*is_bytes=*/false),
                        resolved.entry.ok() ? FromEntry(*std::move(resolved.entry)) : py::none());
}

py::object ResolveLinksOfPath(Backend& backend, py::handle path_object, bool follows_last_link) {
  return backend.Execute([path = ToPath(path_object), last_link = ToLastLink(follows_last_link)](
                             AsyncClient& client, const Completion& complete) {
    ResolveLinks(client, path.bytes, last_link, [path, complete](Result<ResolvedPath> result) {
      complete([path, result = std::move(result)]() mutable {
        return FromResolvedPath(GetValueOrRaise(std::move(result), &path));
      });
    });
  });
}

py::object ResolveLinksOfPaths(Backend& backend, py::handle paths, bool follows_last_link) {
  return backend.Execute([paths = ToPaths(paths), last_link = ToLastLink(follows_last_link)](
                             AsyncClient& client, const Completion& complete) mutable {
    ResolveLinksOfMany(client, std::move(paths), last_link, [complete](auto results) {
      complete([results = std::move(results)]() mutable -> py::object {
        py::list items;
        for (Result<ResolvedPath>& result : GetValueOrRaise(std::move(results))) {
          items.append(result.ok() ? FromResolvedPath(*std::move(result))
                                   : FromError(result.status()));
        }
        return items;
      });
    });
  });
}

py::object SumSizesAndListLinks(Backend& backend, py::handle path_object) {
  return backend.Execute(
      [path = ToPath(path_object)](AsyncClient& client, const Completion& complete) {
        ListLinks(client.core(), path.bytes, [path, complete](Result<TreeLinks> result) {
          complete([path, result = std::move(result)]() mutable -> py::object {
            const TreeLinks links = GetValueOrRaise(std::move(result), &path);
            py::list paths;
            for (const std::string& link_path : links.paths)
              paths.append(FromPath(link_path, /*is_bytes=*/false));
            return py::make_tuple(py::int_(py::str(fmt::to_string(links.usage.exact_size_bytes))),
                                  paths);
          });
        });
      });
}

py::object CheckWriteOfPath(Backend& backend, py::handle path_object) {
  return backend.Execute(
      [path = ToPath(path_object)](AsyncClient& client, const Completion& complete) {
        CheckWrite(client, path.bytes, [path, complete](const Status& status) {
          complete([path, status]() -> py::object {
            if (!status.ok()) RaiseError(status, &path);
            return py::none();
          });
        });
      });
}

}  // namespace

void BindLinks(py::module_& module) {
  module.def("resolve_links", ResolveLinksOfPath);
  module.def("resolve_links_of_many", ResolveLinksOfPaths);
  module.def("sum_sizes_and_list_links", SumSizesAndListLinks);
  module.def("check_write", CheckWriteOfPath);
}

}  // namespace ridgeway::python
