#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "node/dashboard/snapshot_json.h"
#include "node/http/http_server.h"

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
  Dashboard(SnapshotSource source, std::string_view secret);

  // Returns the page's URL, with the token as its fragment, for a server on `address`.
  std::string GetUrl(const Address& address) const;

  // Returns nothing if the path is not one of the dashboard's.
  std::optional<HttpResponse> Serve(const HttpRequest& request);

 private:
  bool HasToken(const HttpRequest& request) const;
  HttpResponse ServeData(uint64_t after_sequence);
  void RefreshSnapshot(std::unique_lock<std::mutex>& lock);

  const SnapshotSource source_;
  const std::string token_;

  std::mutex mutex_;
  bool is_refreshing_ = false;
  TimePoint refresh_time_;
  bool is_current_ = false;   // The last refresh succeeded.
  ClusterSnapshot snapshot_;  // Keeps the events of earlier snapshots too.
};

}  // namespace ridgeway
