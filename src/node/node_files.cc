#include "node/node_files.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <functional>

#include "base/check.h"
#include "base/errors.h"
#include "base/feature_version.h"
#include "node/cluster_map/map_log.h"
#include "storage/atomic_file.h"
#include "storage/log/checkpoint_search.h"
#include "storage/node_file_names.h"
#include "storage/shared_log.h"

namespace ridgeway {
namespace {

constexpr uint32_t kMapFormatVersion = 1;
// All versions have the same contents. An earlier release would misread this release's log entries,
// and the version makes it refuse the directory.
constexpr uint32_t kIdentityFormatVersion = kOldestFeatureVersion;

template <typename Message>
Result<Message> LoadMessage(FileSystem& file_system, const std::string& name,
                            uint32_t format_version) {
  const Result<std::string> bytes = ReadAtomicFile(file_system, name, format_version);
  if (!bytes.ok()) return bytes.status();
  Message message;
  if (message.ParseFromString(*bytes)) return message;
  return Status(ErrorCode::kCorruption, fmt::format("file {} is malformed", name));
}

Result<std::vector<std::string>> ListNodeFiles(FileSystem& file_system) {
  Result<std::vector<std::string>> names = file_system.ListFiles();
  if (names.ok()) std::erase_if(*names, std::not_fn(IsNodeFileName));
  return names;
}

// Returns the first prefix that gives none of `names` the name of an existing file.
Result<std::string> ChooseQuarantinePrefix(FileSystem& file_system,
                                           const std::vector<std::string>& names) {
  RIDGEWAY_ASSIGN_OR_RETURN(existing_names, file_system.ListFiles());
  for (size_t number = 1;; ++number) {
    std::string prefix = fmt::format("discarded-{}-", number);
    const auto is_taken = [&](const std::string& name) {
      return absl::c_binary_search(existing_names, prefix + name);
    };
    if (absl::c_none_of(names, is_taken)) return prefix;
  }
}

// A node must start on a full disk, and tries again at its next start.
Status SaveIdentityUnlessFull(FileSystem& file_system, const pb::NodeIdentity& identity) {
  Status status = SaveIdentity(file_system, identity);
  if (status.code() != ErrorCode::kNoSpace) return status;
  status = OverwriteAtomicFile(file_system, kIdentityFileName, kIdentityFormatVersion,
                               [&](size_t) { return identity.SerializeAsString(); });
  const bool needs_space =
      status.code() == ErrorCode::kNoSpace || status.code() == ErrorCode::kNotFound;
  return needs_space ? Status() : status;
}

// True if the log has checkpoints, and each names another node than `identity` does.
Result<bool> HasLogOfOtherOwner(FileSystem& file_system, const pb::NodeIdentity& identity) {
  bool has_checkpoint = false;
  const Status status = wal::FindCheckpoint(file_system, [&, owner = EncodeLogOwner(identity)](
                                                             const wal::Checkpoint& checkpoint) {
                          has_checkpoint = true;
                          return checkpoint.owner.empty() || checkpoint.owner == owner;
                        }).status();
  if (status.code() == ErrorCode::kNotFound) return has_checkpoint;
  RIDGEWAY_RETURN_IF_ERROR(status);
  return false;
}

}  // namespace

Result<bool> HasNodeFiles(FileSystem& file_system) {
  RIDGEWAY_ASSIGN_OR_RETURN(names, ListNodeFiles(file_system));
  return !names.empty();
}

Status BootstrapCluster(FileSystem& file_system, const BootstrapOptions& options) {
  RIDGEWAY_CHECK(options.cluster_id != 0);
  RIDGEWAY_ASSIGN_OR_RETURN(has_node_files, HasNodeFiles(file_system));
  if (has_node_files) {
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
  auto identity =
      LoadMessage<pb::NodeIdentity>(file_system, kIdentityFileName, kIdentityFormatVersion);
  if (identity.code() != ErrorCode::kVersionMismatch) return identity;
  for (uint32_t version = kIdentityFormatVersion - 1; version > 0; --version) {
    auto earlier_identity = LoadMessage<pb::NodeIdentity>(file_system, kIdentityFileName, version);
    if (!earlier_identity.ok()) continue;
    RIDGEWAY_RETURN_IF_ERROR(SaveIdentityUnlessFull(file_system, *earlier_identity));
    return earlier_identity;
  }
  return identity;
}

Status SaveIdentity(FileSystem& file_system, const pb::NodeIdentity& identity) {
  return WriteAtomicFile(file_system, kIdentityFileName, kIdentityFormatVersion,
                         identity.SerializeAsString());
}

std::string EncodeLogOwner(const pb::NodeIdentity& identity) {
  pb::NodeIdentity owner;
  *owner.mutable_cluster() = identity.cluster();
  owner.set_node(identity.node());
  return owner.SerializeAsString();
}

Result<pb::NodeIdentity> LoadOrRestoreIdentity(FileSystem& file_system) {
  Result<pb::NodeIdentity> loaded = LoadIdentity(file_system);
  if (loaded.ok()) {
    RIDGEWAY_ASSIGN_OR_RETURN(has_other_owner, HasLogOfOtherOwner(file_system, *loaded));
    if (has_other_owner) loaded = Status(ErrorCode::kCorruption, "the log belongs to another node");
  }
  if (loaded.code() != ErrorCode::kNotFound && loaded.code() != ErrorCode::kCorruption) {
    return loaded;
  }
  const std::string cause = loaded.status().ToString();
  const Result<std::string> owner = SharedLog::ReadOwner(file_system);
  if (owner.code() == ErrorCode::kNotFound) {
    return Status(
        ErrorCode::kCorruption,
        fmt::format("the data directory has a node's files, but no log and no identity ({})",
                    cause));
  }
  if (!owner.ok()) return owner.status();
  pb::NodeIdentity identity;
  if (!identity.ParseFromString(*owner) || identity.node() == kNoNode) {
    return Status(
        ErrorCode::kNotFound,
        fmt::format("the data directory has a log, but no identity ({}); put back the file "
                    "`identity`, or move the directory aside if the other replicas are intact",
                    cause));
  }
  RIDGEWAY_RETURN_IF_ERROR(SaveIdentityUnlessFull(file_system, identity));
  spdlog::warn("event=file_repaired file={} cause=[{}]", kIdentityFileName, cause);
  return identity;
}

Result<ClusterMap> LoadClusterMap(FileSystem& file_system) {
  const Result<pb::MapDelta> snapshot =
      LoadMessage<pb::MapDelta>(file_system, kClusterMapFileName, kMapFormatVersion);
  if (!snapshot.ok()) return snapshot.status();
  ClusterMap map;
  map.ApplyDelta(*snapshot);
  ReplayMapLog(file_system, map);
  return map;
}

Status SaveClusterMap(FileSystem& file_system, const pb::MapDelta& snapshot) {
  // The padding lets a map with further revocations replace this one on a full disk.
  constexpr size_t kPaddingBytes = 4096;
  constexpr std::string_view kPaddingField("\x78\x00", 2);  // The unknown field 15.
  const auto encode_with_padding = [&](size_t max_bytes) {
    std::string contents = snapshot.SerializeAsString();
    while (contents.size() + kPaddingField.size() <= max_bytes) contents += kPaddingField;
    return contents;
  };
  Status status = WriteAtomicFile(file_system, kClusterMapFileName, kMapFormatVersion,
                                  encode_with_padding(snapshot.ByteSizeLong() + kPaddingBytes));
  if (status.code() != ErrorCode::kNoSpace) return status;
  const Status overwritten =
      OverwriteAtomicFile(file_system, kClusterMapFileName, kMapFormatVersion, encode_with_padding);
  return overwritten.code() == ErrorCode::kNotFound ? status : overwritten;
}

Status QuarantineNodeFiles(FileSystem& file_system) {
  const Result<pb::NodeIdentity> identity = LoadIdentity(file_system);
  const bool is_revoked = identity.ok() && identity->is_revoked();
  RIDGEWAY_ASSIGN_OR_RETURN(names, ListNodeFiles(file_system));
  RIDGEWAY_ASSIGN_OR_RETURN(prefix, ChooseQuarantinePrefix(file_system, names));
  std::ranges::stable_sort(names, {}, [is_revoked](const std::string& name) {
    return std::pair(name.starts_with(kClusterMapFileName),
                     name.starts_with(kIdentityFileName) == is_revoked);
  });
  for (const std::string& name : names) {
    spdlog::warn("event=file_quarantined file={} new_name={}", name, prefix + name);
    RIDGEWAY_RETURN_IF_ERROR(file_system.Rename(name, prefix + name));
    RIDGEWAY_RETURN_IF_ERROR(file_system.SyncDirectory());
  }
  return {};
}

}  // namespace ridgeway
