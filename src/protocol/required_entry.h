#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"

namespace ridgeway {

// Keeps a client within one history after a rollback of disks. A request frame may start with a
// committed entry that its receiver must have: for a shard, the one that the cluster map records;
// for kNodeService, the map's own term and version. Nodes name such entries only from feature
// version 6 on, so no earlier release gets this prefix.
struct RequiredEntry {
  static constexpr char kPrefixTag = 33;  // No Operation has this value.
  static constexpr size_t kMaxPrefixBytes = 1 + 2 * kMaxVarintBytes;

  uint64_t term = 0;  // 0 requires nothing.
  uint64_t index = 0;

  auto operator<=>(const RequiredEntry&) const = default;  // NOLINT(modernize-use-nullptr)
};

// The id of an unrequested reply, whose routes locate a shard that has had an election or a change
// of members since the frame's entry. Followers answer reads too, so nothing else tells a reader.
inline constexpr uint64_t kLocationNoticeId = 1;

inline void AppendFramePrefix(RequiredEntry entry, std::string& frame) {
  if (entry.term == 0) return;
  frame.push_back(RequiredEntry::kPrefixTag);
  AppendVarint(entry.term, frame);
  AppendVarint(entry.index, frame);
}

// Leaves only the requests in `frame`, or nothing if the prefix is malformed.
inline RequiredEntry RemoveFramePrefix(std::string_view& frame) {
  if (!frame.starts_with(RequiredEntry::kPrefixTag)) return {};
  ByteReader reader(frame.substr(1));
  const RequiredEntry entry{.term = reader.ReadVarint(), .index = reader.ReadVarint()};
  frame = reader.ok() ? reader.remaining() : std::string_view();
  return entry;
}

}  // namespace ridgeway
