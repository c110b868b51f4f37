#include "raft/core/group_metadata.h"

namespace ridgeway::raft {
namespace {

constexpr uint8_t kFormatVersion = 1;

}  // namespace

void KnownPosition::Merge(const KnownPosition& other) {
  if (other.position > position) *this = other;
  if (other.position != position) return;
  for (const NodeId voter : other.voters) {
    if (voters.size() < kMaxMemberCount) InsertNode(voters, voter);
  }
}

std::string EncodeGroupMetadata(const GroupMetadata& metadata) {
  std::string bytes;
  AppendFixed(kFormatVersion, bytes);
  AppendVarint(metadata.is_removed ? 1 : 0, bytes);
  AppendMembershipRecord(metadata.membership, bytes);
  AppendPosition(metadata.vote_floor.position, bytes);
  AppendNodes(metadata.vote_floor.voters, bytes);
  AppendVarint(metadata.abstention_term, bytes);
  AppendFixed(metadata.trusted_epoch, bytes);
  AppendFixed(metadata.creator, bytes);
  if (metadata.divergence != Divergence::kNone || metadata.is_state_mismatched) {
    AppendFixed(metadata.divergence, bytes);
  }
  if (metadata.is_state_mismatched) AppendVarint(1, bytes);
  return bytes;
}

std::optional<GroupMetadata> DecodeGroupMetadata(std::string_view bytes) {
  if (bytes.empty()) return GroupMetadata{};
  ByteReader reader(bytes);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) return std::nullopt;
  GroupMetadata metadata{.is_removed = reader.ReadBoundedVarint(1) == 1,
                         .membership = ReadMembershipRecord(reader),
                         .vote_floor = {ReadPosition(reader), ReadNodes(reader)},
                         .abstention_term = reader.ReadVarint(),
                         .trusted_epoch = reader.ReadFixed<uint64_t>(),
                         .creator = reader.ReadFixed<NodeId>()};
  if (!reader.empty()) metadata.divergence = reader.ReadFixed<Divergence>();
  if (!reader.empty()) metadata.is_state_mismatched = reader.ReadBoundedVarint(1) == 1;
  if (!reader.ok() || !reader.empty() || metadata.divergence > Divergence::kDiverged) {
    return std::nullopt;
  }
  return metadata;
}

}  // namespace ridgeway::raft
