#include "node/rpc/peer_envelope.h"

#include "base/coding.h"

namespace ridgeway {
namespace {

constexpr uint8_t kFormatVersion = 2;
// In the byte of the channel. The node ids are then varints, so that the envelope does not grow.
constexpr uint8_t kTokenHashFlag = 0x80;

}  // namespace

void AppendEnvelope(const PeerEnvelope& envelope, std::string& output) {
  AppendFixed(kFormatVersion, output);
  const uint8_t flags = envelope.token_hash ? kTokenHashFlag : 0;
  AppendFixed<uint8_t>(static_cast<uint8_t>(envelope.channel) | flags, output);
  AppendFixed(envelope.cluster_id, output);
  for (const NodeId node : {envelope.sender, envelope.receiver}) {
    envelope.token_hash ? AppendVarint(node, output) : AppendFixed(node, output);
  }
  AppendFixed(envelope.address_hash, output);
  if (envelope.token_hash) AppendFixed(*envelope.token_hash, output);
}

std::optional<PeerEnvelope> ConsumeEnvelope(std::string_view& message) {
  ByteReader reader(message);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) return std::nullopt;
  const auto channel_byte = reader.ReadFixed<uint8_t>();
  const bool has_token_hash = (channel_byte & kTokenHashFlag) != 0;
  const auto read_node = [&]() -> NodeId {
    return has_token_hash ? reader.ReadBoundedVarint(UINT32_MAX) : reader.ReadFixed<NodeId>();
  };
  PeerEnvelope envelope{.channel = static_cast<PeerChannel>(channel_byte & ~kTokenHashFlag),
                        .cluster_id = reader.ReadFixed<uint64_t>(),
                        .sender = read_node(),
                        .receiver = read_node(),
                        .address_hash = reader.ReadFixed<uint32_t>()};
  if (has_token_hash) envelope.token_hash = reader.ReadFixed<uint32_t>();
  if (!reader.ok()) return std::nullopt;
  message = reader.remaining();
  return envelope;
}

}  // namespace ridgeway
