#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "runtime/receive_queue.h"

namespace ridgeway {

// Finds the credentials that flood one receive queue. While there are any, their datagrams stay in
// that queue, and all others go to a bypass queue, whose job has an equal share.
// See journal/design/credential-fairness.md.
class FloodDetector {
 public:
  enum class Lane : uint8_t { kMain, kBypass };

  // Returns true if the result of ListFloodingKeys has changed.
  bool ObserveBatch(TimePoint now, Lane lane, const DatagramSource::Batch& batch);

  bool HasFlood() const { return !floods_.empty(); }
  bool IsFlooding(CredentialKey key) const;
  std::vector<CredentialKey> ListFloodingKeys() const;

 private:
  struct Flood {
    CredentialKey key = 0;
    TimePoint expiry;
  };

  // The requests of consecutive batches that have left a backlog.
  struct Window {
    TimePoint start_time;
    size_t request_count = 0;
    size_t earlier_window_count = 0;  // Of the same backlog.
    absl::flat_hash_map<CredentialKey, size_t> request_counts;
  };

  bool EvaluateWindow(TimePoint now, Lane lane, const Window& window);

  std::array<Window, 2> windows_;  // By Lane.
  std::vector<Flood> floods_;
};

}  // namespace ridgeway
