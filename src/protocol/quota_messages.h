#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/quota.pb.h"
#include "ridgeway/operations.h"

namespace ridgeway {

// A pb::Usage. An estimate or a difference may be negative.
struct Usage {
  __extension__ using Bytes = __int128;

  int64_t entry_count = 0;
  Bytes size_bytes = 0;

  static Usage FromEntry(const Entry& entry) { return {1, entry.size}; }

  static Usage FromProto(const pb::Usage& message) {
    return {message.entry_count(),
            Bytes{message.size_bytes_high()} << 64 | message.size_bytes_low()};
  }

  void CopyTo(pb::Usage& message) const {
    message.set_entry_count(entry_count);
    message.set_size_bytes_high(static_cast<int64_t>(size_bytes >> 64));
    message.set_size_bytes_low(static_cast<uint64_t>(size_bytes));
  }

  Usage operator+(const Usage& other) const {
    return {entry_count + other.entry_count, size_bytes + other.size_bytes};
  }
  Usage operator-() const { return {-entry_count, -size_bytes}; }
  Usage operator-(const Usage& other) const { return *this + -other; }
  Usage operator/(int64_t divisor) const { return {entry_count / divisor, size_bytes / divisor}; }
  Usage& operator+=(const Usage& other) { return *this = *this + other; }
  bool operator==(const Usage&) const = default;
};

// Limits each component to the range from 0 to that of `maximum`.
inline Usage ClampUsage(const Usage& usage, const Usage& maximum) {
  return {std::max<int64_t>(std::min(usage.entry_count, maximum.entry_count), 0),
          std::max<Usage::Bytes>(std::min(usage.size_bytes, maximum.size_bytes), 0)};
}

// An absent limit becomes 0.
inline Usage ToUsage(const pb::QuotaLimits& limits) {
  constexpr uint64_t kMaxEntryCount = INT64_MAX >> 12;  // Unreachable, and no sum overflows.
  return {static_cast<int64_t>(std::min(limits.entry_count(), kMaxEntryCount)),
          limits.size_bytes()};
}

inline bool HasLimit(const pb::QuotaLimits& limits) {
  return limits.has_entry_count() || limits.has_size_bytes();
}

inline Quota ToQuota(const pb::Quota& message) {
  const Usage usage = Usage::FromProto(message.usage());
  Quota quota{.entry_count = static_cast<uint64_t>(std::max<int64_t>(usage.entry_count, 0)),
              .size_bytes = static_cast<ByteTotal>(std::max<Usage::Bytes>(usage.size_bytes, 0)),
              .is_exact = message.is_exact()};
  const pb::QuotaLimits& limits = message.limits();
  if (limits.has_entry_count()) quota.limits.entry_count = limits.entry_count();
  if (limits.has_size_bytes()) quota.limits.size_bytes = limits.size_bytes();
  return quota;
}

}  // namespace ridgeway
