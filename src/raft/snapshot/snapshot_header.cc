#include "raft/snapshot/snapshot_header.h"

#include "storage/node_file_names.h"

namespace ridgeway::raft {
namespace {

constexpr uint8_t kFormatVersion = 1;

}  // namespace

std::string GetSnapshotFileName(GroupId group) {
  return std::string(kSnapshotFilePrefix) + std::to_string(group);
}

std::string EncodeSnapshotHeader(const SnapshotHeader& header) {
  std::string bytes;
  AppendFixed(kFormatVersion, bytes);
  AppendFixed(header.group, bytes);
  AppendPosition(header.position, bytes);
  AppendMembershipRecord(header.membership, bytes);
  return bytes;
}

std::optional<SnapshotHeader> DecodeSnapshotHeader(std::string_view bytes, GroupId expected_group) {
  ByteReader reader(bytes);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) return std::nullopt;
  SnapshotHeader header{.group = reader.ReadFixed<GroupId>(),
                        .position = ReadPosition(reader),
                        .membership = ReadMembershipRecord(reader)};
  if (!reader.ok() || !reader.empty() || header.group != expected_group ||
      header.membership.membership.voters.empty()) {
    return std::nullopt;
  }
  return header;
}

}  // namespace ridgeway::raft
