#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "node/dashboard/snapshot_json.h"
#include "node/http/http_server.h"
#include "runtime/principal.h"

namespace ridgeway {

// True if the client is on this host and named it by a loopback address or as "localhost". The
// second condition stops a web page whose own host name was rebound to a loopback address.
bool IsLocalRequest(const HttpRequest& request);

// Serves the read-only web page and its data, to local requests only. The data needs an access
// token, since the host may have other users. Thread-safe.
class Dashboard {
 public:
  // Blocks. Returns a snapshot with the events after `after_sequence`, or nothing if the node
  // cannot answer.
  using SnapshotSource = std::function<std::optional<ClusterSnapshot>(uint64_t after_sequence)>;

  // The token is a hash of `secret`, so an open page still works after the node has restarted.
  // A `memory_limit_bytes` of 0 means no limit.
  Dashboard(SnapshotSource source, std::string_view secret, uint64_t memory_limit_bytes = 0);

  // Returns the page's URL for a server on `address`, with the key of its tokens as the fragment.
  // Only nodes may see that.
  std::string GetUrl(const Address& address) const;

  // Replaces the key in a result of GetUrl by a token that ends with the credentials of `holder`.
  static std::string BindUrl(std::string_view url, const Principal& holder);

  void SetRevokedSerials(std::set<uint64_t> serials);
  void SetWallTime(Duration wall_time) { wall_time_s_ = wall_time / 1s; }

  // An estimate of the most that it holds while pages are open, without the responses.
  uint64_t memory_bytes() const { return memory_bytes_; }

  // Frees the data if no page has requested it lately. Does not block.
  void ReleaseIdleData(TimePoint now);

  // Returns nothing if the path is not one of the dashboard's.
  std::optional<HttpResponse> Serve(const HttpRequest& request);

 private:
  bool HasToken(const HttpRequest& request);
  HttpResponse ServeData(uint64_t after_sequence);
  void RefreshSnapshot(std::unique_lock<std::mutex>& lock);

  const SnapshotSource source_;
  const std::string token_key_;
  const uint64_t max_partition_bytes_;
  std::atomic<int64_t> wall_time_s_ = 0;
  std::atomic<uint64_t> memory_bytes_ = 0;

  std::mutex revocation_mutex_;  // The event loop takes it, and must not wait for `mutex_`.
  std::set<uint64_t> revoked_serials_;

  std::mutex mutex_;
  bool is_refreshing_ = false;
  std::condition_variable refresh_ended_;
  TimePoint refresh_start_time_;
  TimePoint refresh_time_;
  bool is_current_ = false;  // The last refresh succeeded.
  std::string snapshot_json_;
  std::deque<pb::Event> events_;  // Of all snapshots.
};

}  // namespace ridgeway
