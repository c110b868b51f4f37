#include "node/node_files.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "storage/atomic_file.h"

namespace ridgeway {
namespace {

constexpr char kIdentityFile[] = "identity";
constexpr char kMapFile[] = "cluster-map";
constexpr uint32_t kFormatVersion = 1;

template <typename Message>
Result<Message> LoadMessage(FileSystem& file_system, const std::string& name) {
  const Result<std::string> bytes = ReadAtomicFile(file_system, name, kFormatVersion);
  if (!bytes.ok()) return bytes.status();
  Message message;
  if (message.ParseFromString(*bytes)) return message;
  return Status(ErrorCode::kCorruption, fmt::format("file {} is malformed", name));
}

// The identity, if there is one, is the first.
Result<std::vector<std::string>> ListNodeFiles(FileSystem& file_system) {
  Result<std::vector<std::string>> names = file_system.ListFiles();
  if (!names.ok()) return names;
  std::erase_if(*names, [](const std::string& name) {
    return name != kIdentityFile && name != kMapFile && !name.starts_with("log-") &&
           !name.starts_with("log.") && !name.starts_with("snapshot-");
  });
  absl::c_stable_partition(*names, [](const std::string& name) { return name == kIdentityFile; });
  return names;
}

}  // namespace

Status BootstrapCluster(FileSystem& file_system, const BootstrapOptions& options) {
  RIDGEWAY_CHECK(options.cluster_id != 0);
  const Result<std::vector<std::string>> names = ListNodeFiles(file_system);
  if (!names.ok()) return names.status();
  if (!names->empty()) {
    return Status(ErrorCode::kExists,
                  "the data directory already belongs to a node; bootstrap needs an empty one");
  }
  pb::NodeIdentity identity;
  identity.set_node(1);
  identity.mutable_cluster()->set_id(options.cluster_id);
  identity.mutable_cluster()->set_hash_seed(options.hash_seed);
  pb::ClusterSettings& settings = *identity.mutable_initial_settings();
  settings.set_replica_count(options.replica_count);
  settings.set_initial_node_count(options.initial_node_count);
  settings.set_balancer_enabled(true);
  settings.add_ticket_keys();
  return SaveIdentity(file_system, identity);
}

Result<pb::NodeIdentity> LoadIdentity(FileSystem& file_system) {
  return LoadMessage<pb::NodeIdentity>(file_system, kIdentityFile);
}

Status SaveIdentity(FileSystem& file_system, const pb::NodeIdentity& identity) {
  return WriteAtomicFile(file_system, kIdentityFile, kFormatVersion, identity.SerializeAsString());
}

Result<ClusterMap> LoadClusterMap(FileSystem& file_system) {
  const Result<pb::MapDelta> snapshot = LoadMessage<pb::MapDelta>(file_system, kMapFile);
  if (!snapshot.ok()) return snapshot.status();
  ClusterMap map;
  map.ApplyDelta(*snapshot);
  return map;
}

Status SaveClusterMap(FileSystem& file_system, const pb::MapDelta& snapshot) {
  return WriteAtomicFile(file_system, kMapFile, kFormatVersion, snapshot.SerializeAsString());
}

Status SetNodeFilesAside(FileSystem& file_system) {
  const Result<std::vector<std::string>> names = ListNodeFiles(file_system);
  if (!names.ok()) return names.status();
  for (const std::string& name : *names) {
    spdlog::warn("event=file_set_aside file={0} new_name=discarded-{0}", name);
    RIDGEWAY_RETURN_IF_ERROR(file_system.Rename(name, "discarded-" + name));
    RIDGEWAY_RETURN_IF_ERROR(file_system.SyncDirectory());
  }
  return {};
}

}  // namespace ridgeway
