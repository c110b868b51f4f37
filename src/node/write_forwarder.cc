#include "node/write_forwarder.h"

#include <cstring>

#include "base/coding.h"
#include "base/coverage.h"
#include "node/control/frame_replies.h"

namespace ridgeway {
namespace {

constexpr uint64_t kForwardedConnectionId = UINT64_MAX;
// An origin stays for twice the time in which a leader replies to every write. The budget bounds
// their number to about 5,600. A result may follow later, so the latest origins stay at any age.
constexpr Duration kMinOriginLifetime = 1s;
constexpr size_t kMinOriginCount = 1024;
constexpr char kVersionPrefix = 0;  // The number of a shard never starts with it.

// Forwarded frames bypass the leader's receive queue, so each follower limits their rate.
constexpr Duration kBudgetInterval = 100ms;
constexpr size_t kBudgetBytes = 1 << 20;
constexpr size_t kMinChargedBytes = 2 << 10;

// The ClientOrigin::session of a forwarded frame.
struct ReplyRoute {
  uint64_t follower;  // A NodeId. Origins are compared by their bytes, so there is no padding.
  uint64_t origin_id;
};

std::string EncodePrincipal(const Principal& principal) {
  std::string encoded;
  AppendBytes(principal.name, encoded);
  AppendFixed(principal.role, encoded);
  AppendFixed(principal.serial, encoded);
  for (const Grant& grant : principal.grants) {
    AppendBytes(grant.prefix, encoded);
    AppendFixed(grant.access, encoded);
  }
  return encoded;
}

std::shared_ptr<const Principal> DecodePrincipal(std::string_view encoded) {
  ByteReader reader(encoded);
  auto principal = std::make_shared<Principal>();
  principal->name = reader.ReadBytes();
  principal->role = reader.ReadFixed<Role>();
  principal->serial = reader.ReadFixed<uint64_t>();
  while (!reader.empty()) {
    principal->grants.push_back({std::string(reader.ReadBytes()), reader.ReadFixed<Access>()});
  }
  return reader.ok() ? principal : nullptr;
}

// Batches must not delay heartbeats.
PeerPriority ChoosePriority(std::string_view frame) {
  return frame.size() > kMaxDatagramFrameBytes ? PeerPriority::kBulk : PeerPriority::kUrgent;
}

}  // namespace

bool WriteForwarder::TryForwardFrame(ShardId shard, const ClientOrigin& origin,
                                     std::string_view frame) {
  if (frame.empty() || !IsWrite(static_cast<Operation>(frame[0]))) return false;
  const NodeId leader = replicas_.FindLeader(shard).value_or(kNoNode);
  if (leader == kNoNode || leader == messenger_.local_node()) return false;
  ByteReader reader(frame);
  Request request;
  if (!DecodeRequest(reader, request) ||
      (!request.allows_relay && !replicas_.FindReplica(shard)->ForwardsWrites(origin))) {
    return false;
  }
  const std::string principal = EncodePrincipal(*origin.principal);
  if (!TryChargeBudget(principal.size() + frame.size())) {
    if (!request.allows_relay) return false;  // The client may reach the leader after all.
    ReplyToEachRequest(port_, origin, frame, {.disposition = Disposition::kOverloaded});
    return true;
  }
  RIDGEWAY_COVER("node.forwards_writes");
  // A reply to an earlier process of this node must not match.
  const uint64_t origin_id =
      origins_.empty() ? loop_.GenerateRandom() / 2 : origins_.rbegin()->first + 1;
  while (origins_.size() >= kMinOriginCount &&
         origins_.begin()->second.forwarded_at + kMinOriginLifetime <= loop_.Now()) {
    origins_.erase(origins_.begin());
  }
  origins_.emplace(origin_id, ForwardedFrame{origin, loop_.Now()});
  std::string header;
  if (const uint8_t version = origin.GetForwardedVersion(replicas_.GetFeatureVersion());
      version > kOldestFeatureVersion) {
    header = {kVersionPrefix, static_cast<char>(version)};
  }
  AppendVarint(shard, header);
  AppendFixed(origin_id, header);
  AppendBytes(principal, header);
  messenger_.SendOnChannel(leader, ChoosePriority(frame), PeerChannel::kForwardedWrites, header,
                           frame);
  return true;
}

bool WriteForwarder::TryChargeBudget(size_t message_bytes) {
  if (loop_.Now() >= budget_expiry_) {
    budget_expiry_ = loop_.Now() + kBudgetInterval;
    charged_bytes_ = 0;
  }
  if (charged_bytes_ >= kBudgetBytes) return false;
  charged_bytes_ += std::max(message_bytes, kMinChargedBytes);
  return true;
}

void WriteForwarder::HandleWrites(NodeId follower, const Address& follower_address,
                                  std::string_view message) {
  ByteReader reader(message);
  uint8_t client_version = kOldestFeatureVersion;
  if (message.starts_with(kVersionPrefix)) {
    reader.ReadFixed<char>();
    client_version = reader.ReadFixed<uint8_t>();
  }
  Replica* replica =
      replicas_.FindReplica(static_cast<ShardId>(reader.ReadBoundedVarint(kMaxShard)));
  const ReplyRoute route{follower, reader.ReadFixed<uint64_t>()};
  const std::shared_ptr<const Principal> principal = InternPrincipal(reader.ReadBytes());
  if (replica == nullptr || principal == nullptr) return;
  ClientOrigin origin{.address = follower_address,
                      .connection_id = kForwardedConnectionId,
                      .principal = principal.get(),
                      .principal_owner = principal,
                      .feature_version = client_version};
  std::memcpy(origin.session.data(), &route, sizeof(route));
  replica->HandleFrame(origin, reader.remaining(), loop_.Now());
}

std::shared_ptr<const Principal> WriteForwarder::InternPrincipal(std::string_view encoded) {
  std::weak_ptr<const Principal>& entry = principals_[std::string(encoded)];
  std::shared_ptr<const Principal> principal = entry.lock();
  if (principal == nullptr) {
    entry = principal = DecodePrincipal(encoded);
    std::erase_if(principals_, [](const auto& item) { return item.second.expired(); });
  }
  return principal;
}

void WriteForwarder::Send(const ClientOrigin& origin, std::string_view frame) {
  if (origin.connection_id != kForwardedConnectionId) return port_.Send(origin, frame);
  ReplyRoute route{};
  std::memcpy(&route, origin.session.data(), sizeof(route));
  std::string header;
  AppendFixed(route.origin_id, header);
  messenger_.SendOnChannel(static_cast<NodeId>(route.follower), ChoosePriority(frame),
                           PeerChannel::kForwardedReplies, header, frame);
}

void WriteForwarder::HandleReplies(std::string_view message) {
  ByteReader reader(message);
  const auto origin = origins_.find(reader.ReadFixed<uint64_t>());
  if (origin != origins_.end() && !reader.empty())
    port_.Send(origin->second.origin, reader.remaining());
}

bool WriteForwarder::IsCongested(const ClientOrigin& origin) const {
  return origin.connection_id != kForwardedConnectionId && port_.IsCongested(origin);
}

}  // namespace ridgeway
