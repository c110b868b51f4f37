// The module ridgeway._native. Each operation is bound once, for both backends; the public classes
// with their defaults and documentation are written in Python.

#include <fmt/format.h>
#include <pybind11/stl.h>

#include "client/calls/batch.h"
#include "client/client_core.h"
#include "native/attributes.h"
#include "native/backend.h"
#include "native/changes.h"
#include "native/config.h"
#include "native/conversion.h"
#include "native/descriptions.h"
#include "native/entry_type.h"
#include "native/links.h"
#include "native/scan.h"

namespace ridgeway::python {
namespace {

using BatchResults = std::vector<Result<Entry>>;

py::object ConvertResult(Result<Entry> entry, const Path& path) {
  return FromEntry(GetValueOrRaise(std::move(entry), &path));
}

py::object ConvertResult(Result<std::optional<Entry>> result, const Path& path) {
  std::optional<Entry> entry = GetValueOrRaise(std::move(result), &path);
  return entry ? FromEntry(*std::move(entry)) : py::none();
}

py::object ConvertResult(const Status& status, const Path& path) {
  if (!status.ok()) RaiseError(status, &path);
  return py::none();
}

py::object ConvertResult(const Result<std::string>& resolved_path, const Path& path) {
  return FromPath(GetValueOrRaise(resolved_path, &path), path.is_bytes);
}

py::object ConvertResult(const Result<uint64_t>& seal_id, const Path& path) {
  return py::cast(GetValueOrRaise(seal_id, &path));
}

py::object ConvertResult(const Result<std::optional<uint64_t>>& seal_id, const Path& path) {
  return py::cast(GetValueOrRaise(seal_id, &path));
}

py::object ConvertResult(Result<DirectoryPage> result, const Path& path) {
  DirectoryPage page = GetValueOrRaise(std::move(result), &path);
  py::list entries;
  for (NamedEntry& child : page.entries) {
    entries.append(FromEntry(std::move(child.entry), Path{std::move(child.name), path.is_bytes}));
  }
  return CallPython("ridgeway._types", "Page", entries,
                    page.cursor.empty() ? py::object(py::none()) : py::bytes(page.cursor));
}

py::int_ FromByteTotal(ByteTotal size_bytes) { return py::str(fmt::to_string(size_bytes)); }

py::object ConvertResult(const Result<DiskUsage>& result, const Path& path) {
  const DiskUsage usage = GetValueOrRaise(result, &path);
  return CallPython("ridgeway._types", "DiskUsage", usage.file_count, usage.directory_count,
                    FromByteTotal(usage.exact_size_bytes));
}

py::object ConvertResult(const Result<Quota>& result, const Path& path) {
  const Quota quota = GetValueOrRaise(result, &path);
  return CallPython("ridgeway._types", "Quota", quota.limits.entry_count, quota.limits.size_bytes,
                    quota.entry_count, FromByteTotal(quota.size_bytes), quota.is_exact);
}

py::object ConvertResult(const Result<std::optional<Quota>>& result, const Path& path) {
  const std::optional<Quota> quota = GetValueOrRaise(result, &path);
  return quota ? ConvertResult(Result<Quota>(*quota), path) : py::none();
}

// True for an error other than a missing path.
bool IsLookupFailure(ErrorCode code) {
  return code != ErrorCode::kOk && code != ErrorCode::kNotFound && code != ErrorCode::kNotDirectory;
}

py::list ConvertLookups(BatchResults results) {
  py::list entries(results.size());
  for (size_t index = 0; index < results.size(); ++index) {
    const bool is_absent = !results[index].ok() && !IsLookupFailure(results[index].code());
    entries[index] = is_absent ? py::none() : FromEntry(GetValueOrRaise(std::move(results[index])));
  }
  return entries;
}

// Raising the first error would hide which of the other writes were applied.
py::list ConvertWrites(BatchResults results) {
  py::list entries;
  for (Result<Entry>& result : results) {
    entries.append(result.ok() ? FromEntry(*std::move(result)) : FromError(result.status()));
  }
  return entries;
}

// `start` is called as start(client, path, callback).
template <typename Start>
py::object ExecuteOnPath(Backend& backend, py::handle path_object, Start start) {
  return backend.Execute([path = ToPath(path_object), start = std::move(start)](
                             AsyncClient& client, const Completion& complete) mutable {
    start(client, path.bytes, [path, complete](auto result) {
      complete([path, result = std::move(result)]() mutable {
        return ConvertResult(std::move(result), path);
      });
    });
  });
}

py::object ExecuteBatch(Backend& backend, absl::AnyInvocable<Batch(AsyncClient&)> make_batch,
                        py::list (*convert)(BatchResults)) {
  return backend.Execute([make_batch = std::move(make_batch), convert](
                             AsyncClient& client, const Completion& complete) mutable {
    StartBatch(client.core(), make_batch(client), [convert, complete](BatchResults results) {
      complete([convert, results = std::move(results)]() mutable {
        return convert(std::move(results));
      });
    });
  });
}

py::object Lookup(Backend& backend, py::handle path_object, double max_staleness) {
  const LookupOptions options{ToDuration(max_staleness, "max_staleness")};
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.Lookup(path, options, std::move(done));
  });
}

py::object Create(Backend& backend, py::handle path_object, py::handle size, py::handle locations,
                  std::optional<int64_t> mtime_ns, bool replace, py::handle if_version,
                  const py::tuple& attributes) {
  CreateOptions options{
      ToOptionalUnsigned(size, "size").value_or(0), ToLocations(locations),  mtime_ns, replace,
      ToOptionalUnsigned(if_version, "if_version"), ToAttributes(attributes)};
  return ExecuteOnPath(
      backend, path_object,
      [options = std::move(options)](auto& client, const auto& path, auto done) mutable {
        client.Create(path, std::move(options), std::move(done));
      });
}

py::object Mkdir(Backend& backend, py::handle path_object, bool parents, bool exist_ok,
                 std::optional<int64_t> mtime_ns, const py::tuple& attributes) {
  const MkdirOptions options{parents, exist_ok, mtime_ns, ToAttributes(attributes)};
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.Mkdir(path, options, std::move(done));
  });
}

py::object Update(Backend& backend, py::handle path_object, py::handle size, py::handle locations,
                  std::optional<int64_t> mtime_ns, py::handle if_version,
                  const py::tuple& attributes) {
  const UpdateOptions options{
      ToOptionalUnsigned(size, "size"),
      locations.is_none() ? std::nullopt : std::optional(ToLocations(locations)), mtime_ns,
      ToOptionalUnsigned(if_version, "if_version"), ToAttributes(attributes)};
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.Update(path, options, std::move(done));
  });
}

py::object Rename(Backend& backend, py::handle source, py::handle destination, bool replace,
                  py::handle if_version) {
  const RenameOptions options{replace, ToOptionalUnsigned(if_version, "if_version")};
  return ExecuteOnPath(
      backend, source,
      [destination = ToPath(destination), options](auto& client, const auto& path, auto done) {
        client.Rename(path, destination.bytes, options, std::move(done));
      });
}

py::object CloneTree(Backend& backend, py::handle source, py::handle destination) {
  return ExecuteOnPath(
      backend, source,
      [destination = ToPath(destination)](auto& client, const auto& path, auto done) {
        client.CloneTree(path, destination.bytes, std::move(done));
      });
}

py::object Delete(Backend& backend, py::handle path_object, py::handle if_version) {
  const DeleteOptions options{ToOptionalUnsigned(if_version, "if_version")};
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.Delete(path, options, std::move(done));
  });
}

py::object ListPage(Backend& backend, py::handle path_object, py::handle cursor, py::handle limit,
                    py::handle part, py::handle prefix) {
  if (!cursor.is_none() && !PyBytes_Check(cursor.ptr())) {
    throw py::type_error("cursor must be None or bytes, not " + Describe(cursor));
  }
  // A truncated file of a stored cursor must not restart the listing.
  if (!cursor.is_none() && py::len(cursor) == 0) throw py::value_error("cursor must not be empty");
  const ListPageOptions options{cursor.is_none() ? "" : cursor.cast<std::string>(),
                                ToUnsigned(limit, "limit"), ToListPart(part),
                                prefix.is_none() ? "" : ToPath(prefix).bytes};
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.ListPage(path, options, std::move(done));
  });
}

// For an operation whose only parameter is a path.
template <auto kMethod>
py::object ExecuteMethod(Backend& backend, py::handle path_object) {
  return ExecuteOnPath(backend, path_object, [](auto& client, const auto& path, auto done) {
    (client.*kMethod)(path, std::move(done));
  });
}

py::object LookupMany(Backend& backend, py::handle paths, double max_staleness) {
  const LookupOptions options{ToDuration(max_staleness, "max_staleness")};
  if (options.max_staleness > Duration::zero()) {
    return ExecuteBatch(
        backend,
        [paths = ToPaths(paths), options](AsyncClient& client) mutable {
          Batch batch = MakeLookupBatch(client, std::move(paths), options);
          batch.is_fatal = IsLookupFailure;
          return batch;
        },
        ConvertLookups);
  }
  return backend.Execute([paths = PackPaths(paths)](AsyncClient& client,
                                                    const Completion& complete) mutable {
    StartPackedLookups(client.core(), std::move(paths), [complete](Result<PackedStrings> entries) {
      complete([entries = std::move(entries)]() mutable {
        return FromEncodedEntries(GetValueOrRaise(std::move(entries)));
      });
    });
  });
}

template <auto kConvertItems, auto kMakeBatch>
py::object WriteMany(Backend& backend, py::handle items) {
  return ExecuteBatch(
      backend,
      [items = kConvertItems(items)](AsyncClient& client) mutable {
        return kMakeBatch(client, std::move(items));
      },
      ConvertWrites);
}

py::object SetQuota(Backend& backend, py::handle path_object, py::handle entries,
                    py::handle bytes) {
  const QuotaLimits limits{ToOptionalUnsigned(entries, "entries"),
                           ToOptionalUnsigned(bytes, "bytes")};
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.SetQuota(path, limits, std::move(done));
  });
}

py::object ReadGarbage(Backend& backend, py::handle limit_object) {
  return backend.Execute(
      [limit = ToUnsigned(limit_object, "limit")](AsyncClient& client, const Completion& complete) {
        client.ReadGarbage(limit, [complete](Result<GarbageBatch> result) {
          complete([result = std::move(result)]() mutable {
            const GarbageBatch batch = GetValueOrRaise(std::move(result));
            return CallPython("ridgeway._types", "GarbageBatch", FromLocations(batch.locations),
                              py::bytes(batch.receipt));
          });
        });
      });
}

// For an operation that has neither a path nor a result.
StatusCallback MakeStatusCallback(const Completion& complete) {
  return [complete](const Status& status) {
    complete([status]() -> py::object {
      if (!status.ok()) RaiseError(status);
      return py::none();
    });
  };
}

py::object AcknowledgeGarbage(Backend& backend, const std::string& receipt) {
  return backend.Execute([receipt](AsyncClient& client, const Completion& complete) {
    client.AcknowledgeGarbage({.receipt = receipt}, MakeStatusCallback(complete));
  });
}

py::object RemoveTree(Backend& backend, py::handle path_object, bool permanent) {
  return ExecuteOnPath(backend, path_object, [=](auto& client, const auto& path, auto done) {
    client.RemoveTree(path, {permanent}, std::move(done));
  });
}

py::object ListTrash(Backend& backend) {
  return backend.Execute([](AsyncClient& client, const Completion& complete) {
    client.ListTrash([complete](Result<std::vector<TrashedTree>> result) {
      complete([result = std::move(result)]() mutable {
        py::list trees;
        for (const TrashedTree& tree : GetValueOrRaise(std::move(result))) {
          trees.append(CallPython("ridgeway._types", "TrashedTree", tree.id,
                                  FromPath(tree.path, false), tree.removed_at_ns,
                                  FromPath(tree.removed_by, false),
                                  FromPath(tree.trash_path, false)));
        }
        return trees;
      });
    });
  });
}

py::object RestoreTrash(Backend& backend, const std::string& id, py::handle destination) {
  RestoreOptions options;
  if (!destination.is_none()) options.destination = ToPath(destination).bytes;
  return backend.Execute([id, options](AsyncClient& client, const Completion& complete) {
    client.RestoreTrash(id, options, MakeStatusCallback(complete));
  });
}

py::object PurgeTrash(Backend& backend, const std::string& id) {
  return backend.Execute([id](AsyncClient& client, const Completion& complete) {
    client.PurgeTrash(id, MakeStatusCallback(complete));
  });
}

py::object GetStatistics(Backend& backend) {
  return backend.Execute([](AsyncClient& client, const Completion& complete) {
    // A completion may not run inside a start.
    client.core().RunLater([counts = client.GetStatistics(), complete] {
      complete([counts] {
        return CallPython("ridgeway._types", "Statistics", counts.request_count,
                          counts.attempt_count, counts.timeout_count, counts.redirect_count,
                          counts.not_leader_count, counts.overloaded_count,
                          counts.route_query_count, counts.cache_hit_count);
      });
    });
  });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("__version__") = RIDGEWAY_VERSION;
  BindEntry(module);
  module.def("get_fork_count", GetForkCount);

  // For gc.callbacks. A callback in Python could run a signal handler, and lose its exception.
  static thread_local bool is_collecting = false;
  module.def("record_collection_phase",
             [](std::string_view phase, py::handle) { is_collecting = phase == "start"; });
  module.def("is_thread_collecting", [] { return is_collecting; });

  const py::class_<Config> config_class(module, "Config");
  module.def("load_config", [](py::handle path, std::optional<double> timeout) {
    ClientConfig config = GetValueOrRaise(LoadClientConfig(ToPath(path).bytes));
    if (timeout) config.timeout = ToDuration(*timeout, "timeout");
    return Config{config};
  });

  py::class_<Backend, std::shared_ptr<Backend>>(module, "Backend")
      .def("get_cluster", &Backend::GetCluster)
      .def("inherit_cluster", &Backend::InheritCluster)
      .def("lookup", Lookup)
      .def("create", Create)
      .def("mkdir", Mkdir)
      .def("update", Update)
      .def("rename", Rename)
      .def("delete", Delete)
      .def("rmdir", ExecuteMethod<&AsyncClient::Rmdir>)
      .def("remove_tree", RemoveTree)
      .def("list_trash", ListTrash)
      .def("restore_trash", RestoreTrash)
      .def("purge_trash", PurgeTrash)
      .def("get_disk_usage", ExecuteMethod<&AsyncClient::GetDiskUsage>)
      .def("resolve_path", ExecuteMethod<&AsyncClient::ResolvePath>)
      .def("list_page", ListPage)
      .def("seal_tree", ExecuteMethod<&AsyncClient::SealTree>)
      .def("unseal_tree", ExecuteMethod<&AsyncClient::UnsealTree>)
      .def("get_seal", ExecuteMethod<&AsyncClient::GetSeal>)
      .def("clone_tree", CloneTree)
      .def("lookup_many", LookupMany)
      .def("create_many", WriteMany<ToNewFiles, MakeCreateBatch>)
      .def("update_many", WriteMany<ToFileUpdates, MakeUpdateBatch>)
      .def("delete_many", WriteMany<ToPaths, MakeDeleteBatch>)
      .def("set_quota", SetQuota)
      .def("get_quota", ExecuteMethod<&AsyncClient::GetQuota>)
      .def("clear_quota", ExecuteMethod<&AsyncClient::ClearQuota>)
      .def("read_garbage", ReadGarbage)
      .def("acknowledge_garbage", AcknowledgeGarbage)
      .def("get_statistics", GetStatistics);
  BindBlockingBackend(module);
  BindAsyncBackend(module);
  BindScan(module);
  BindChanges(module);
  BindDescriptions(module);
  BindLinks(module);
}

}  // namespace ridgeway::python
