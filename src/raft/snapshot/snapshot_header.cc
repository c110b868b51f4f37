#include "raft/snapshot/snapshot_header.h"

#include "storage/node_file_names.h"

namespace ridgeway::raft {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kFormatVersionWithCluster = 2;

}  // namespace

std::string GetSnapshotFileName(GroupId group) {
  return std::string(kSnapshotFilePrefix) + std::to_string(group);
}

std::string EncodeSnapshotHeader(const SnapshotHeader& header) {
  std::string bytes;
  AppendFixed(header.cluster_id == 0 ? kFormatVersion : kFormatVersionWithCluster, bytes);
  if (header.cluster_id != 0) AppendFixed(header.cluster_id, bytes);
  AppendFixed(header.group, bytes);
  AppendPosition(header.position, bytes);
  AppendMembershipRecord(header.membership, bytes);
  return bytes;
}

std::optional<SnapshotHeader> DecodeSnapshotHeader(std::string_view bytes, GroupId expected_group) {
  ByteReader reader(bytes);
  const auto version = reader.ReadFixed<uint8_t>();
  if (version != kFormatVersion && version != kFormatVersionWithCluster) return std::nullopt;
  const uint64_t cluster_id = version == kFormatVersion ? 0 : reader.ReadFixed<uint64_t>();
  SnapshotHeader header{.group = reader.ReadFixed<GroupId>(),
                        .position = ReadPosition(reader),
                        .membership = ReadMembershipRecord(reader),
                        .cluster_id = cluster_id};
  if (!reader.ok() || !reader.empty() || header.group != expected_group ||
      header.membership.membership.voters.empty()) {
    return std::nullopt;
  }
  return header;
}

}  // namespace ridgeway::raft
