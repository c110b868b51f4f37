#pragma once

#include <array>
#include <span>
#include <string_view>

#include "namespace/namespace.h"
#include "protocol/frame.h"

namespace ridgeway {

// Decodes the writes of a log entry in groups. Consecutive writes to one directory, as a batch call
// sends them, share one path walk to prefetch their leaves, so that their cache misses overlap.
class WriteBatchReader {
 public:
  struct Write {
    Request request;
    std::string_view encoded;
  };

  // Consumes the next writes of `reader`. The result is valid until the next call.
  std::span<const Write> ReadGroup(ByteReader& reader, const Namespace& space);

 private:
  static constexpr size_t kGroupSize = 16;

  static void PrefetchLeaves(std::span<const Write> writes, const Namespace& space);

  std::array<Write, kGroupSize> writes_;
};

}  // namespace ridgeway
