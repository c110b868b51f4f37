#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "protocol/control.pb.h"
#include "runtime/client_port.h"

namespace ridgeway {

// The names of the credentials from which a node has recently received frames, with the feature
// versions of their clients.
class ClientVersionTable {
 public:
  static constexpr Duration kRetention = 24h;
  static constexpr int kMaxReportedCount = 64;

  void ObserveFrame(const ClientOrigin& origin) {
    if (origin.feature_version != last_key_.second || origin.principal->name != last_key_.first) {
      MarkSeen(origin);
    }
  }

  // Dates the frames since the last call. Forgets each client that it does not return.
  pb::RecentClients CollectClients(TimePoint now, Duration wall_time);

 private:
  using Key = std::pair<std::string, uint8_t>;

  struct Record {
    bool has_new_frame = false;
    TimePoint last_seen;
    int64_t last_seen_at_s = 0;
  };

  void MarkSeen(const ClientOrigin& origin);

  Key last_key_;
  absl::flat_hash_map<Key, Record> records_;
  TimePoint truncated_until_;
};

// Returns the sorted union of `lists`, truncated to `max_count` clients.
pb::RecentClients MergeClientLists(const std::vector<const pb::RecentClients*>& lists,
                                   int max_count);

}  // namespace ridgeway
