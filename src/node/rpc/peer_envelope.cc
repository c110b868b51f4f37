#include "node/rpc/peer_envelope.h"

#include "base/coding.h"

namespace ridgeway {
namespace {

constexpr uint8_t kFormatVersion = 2;

}  // namespace

void AppendEnvelope(const PeerEnvelope& envelope, std::string& output) {
  AppendFixed(kFormatVersion, output);
  AppendFixed(envelope.channel, output);
  AppendFixed(envelope.cluster_id, output);
  AppendFixed(envelope.sender, output);
  AppendFixed(envelope.receiver, output);
  AppendFixed(envelope.address_hash, output);
}

std::optional<PeerEnvelope> ConsumeEnvelope(std::string_view& message) {
  ByteReader reader(message);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) return std::nullopt;
  const PeerEnvelope envelope{.channel = reader.ReadFixed<PeerChannel>(),
                              .cluster_id = reader.ReadFixed<uint64_t>(),
                              .sender = reader.ReadFixed<NodeId>(),
                              .receiver = reader.ReadFixed<NodeId>(),
                              .address_hash = reader.ReadFixed<uint32_t>()};
  if (!reader.ok()) return std::nullopt;
  message = reader.remaining();
  return envelope;
}

}  // namespace ridgeway
