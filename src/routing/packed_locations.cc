#include "routing/packed_locations.h"

#include <algorithm>

#include "base/address.h"
#include "base/coding.h"

namespace ridgeway {
namespace {

// Each address starts with a byte of these.
enum ReplicaFlag : uint8_t { kIsLeader = 1, kIsIpv4 = 2, kIsLast = 4 };
constexpr size_t kIpv4ByteCount = 4;

void AppendReplica(const Address& address, uint8_t flags, std::string& output) {
  AppendFixed<uint8_t>(flags | (address.IsIpv4() ? kIsIpv4 : 0), output);
  output.append(address.IsIpv4() ? address.ip.end() - kIpv4ByteCount : address.ip.begin(),
                address.ip.end());
  AppendFixed(address.port, output);
}

Address ReadAddress(ByteReader& reader, uint8_t flags) {
  static const Address kAnyIpv4Address = *Address::Parse("0.0.0.0:1");
  Address address = kAnyIpv4Address;
  const std::string_view bytes =
      reader.ReadRaw((flags & kIsIpv4) ? kIpv4ByteCount : address.ip.size());
  std::ranges::copy_backward(bytes, address.ip.end());
  address.port = reader.ReadFixed<uint16_t>();
  return address;
}

}  // namespace

void PackLocations(pb::RouteUpdate& update) {
  std::string& output = *update.mutable_packed_locations();
  for (const pb::GroupLocation& location : update.groups()) {
    size_t last_offset = 0;
    for (const pb::ReplicaLocation& replica : location.replicas()) {
      const Result<Address> address = Address::Parse(replica.address());
      if (!address.ok()) continue;
      if (last_offset == 0) AppendVarint(location.group(), output);
      last_offset = output.size();
      AppendReplica(*address, replica.node() == location.leader() ? kIsLeader : 0, output);
    }
    if (last_offset == 0) continue;
    output[last_offset] |= kIsLast;
    AppendVarint(location.recorded_term(), output);
    AppendVarint(location.recorded_index(), output);
  }
  update.clear_groups();
}

void UnpackLocations(pb::RouteUpdate& update) {
  for (ByteReader reader(update.packed_locations()); reader.ok() && !reader.empty();) {
    pb::GroupLocation location;
    location.set_group(reader.ReadBoundedVarint(UINT32_MAX));
    for (uint8_t flags = 0; reader.ok() && !(flags & kIsLast);) {
      flags = reader.ReadFixed<uint8_t>();
      pb::ReplicaLocation& replica = *location.add_replicas();
      replica.set_node(location.replicas_size());
      replica.set_address(ReadAddress(reader, flags).ToString());
      if (flags & kIsLeader) location.set_leader(replica.node());
    }
    location.set_recorded_term(reader.ReadVarint());
    location.set_recorded_index(reader.ReadVarint());
    if (reader.ok()) *update.add_groups() = std::move(location);
  }
  update.clear_packed_locations();
}

void AddToShardBitmap(uint32_t shard, std::string& bitmap) {
  bitmap.resize(std::max<size_t>(bitmap.size(), shard / 8 + 1));
  bitmap[shard / 8] = static_cast<char>(bitmap[shard / 8] | 1 << shard % 8);
}

bool IsInShardBitmap(uint32_t shard, std::string_view bitmap) {
  return shard / 8 < bitmap.size() && (bitmap[shard / 8] >> shard % 8 & 1) != 0;
}

}  // namespace ridgeway
