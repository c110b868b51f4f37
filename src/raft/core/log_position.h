#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/coding.h"
#include "base/ids.h"

namespace ridgeway::raft {

// Identifies an entry. Of two logs, the one with the greater last position is more up to date.
struct LogPosition {
  uint64_t term = 0;
  LogIndex index = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): it misreads the generated comparison with 0.
  auto operator<=>(const LogPosition&) const = default;
};

inline void AppendPosition(LogPosition position, std::string& output) {
  AppendVarint(position.term, output);
  AppendVarint(position.index, output);
}

inline LogPosition ReadPosition(ByteReader& reader) {
  return {.term = reader.ReadVarint(), .index = reader.ReadVarint()};
}

}  // namespace ridgeway::raft
