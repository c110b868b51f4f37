#include "node/dashboard/dashboard.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "controller/controller_state.h"
#include "controller/events.h"
#include "node/dashboard/assets.h"
#include "runtime/security/aead.h"

namespace ridgeway {
namespace {

// However many pages are open, the cluster is asked at most this often.
constexpr Duration kMinRefreshInterval = 500ms;
// From the start of a refresh. Readers for which there is no data wait this long for its result.
constexpr Duration kMaxSharedWaitTime = 500ms;
// Also covers the time for which the allocator keeps freed pages.
constexpr Duration kIdleTimeout = 15s;
// The data exists as a snapshot, as its JSON, and as the response that is being formatted.
constexpr uint64_t kCopyCount = 3;
constexpr uint64_t kMaxFirstEstimateBytes = 16 << 20;
constexpr std::string_view kDataPath = "/dashboard.json";

struct Asset {
  std::string_view path;
  std::string_view content_type;
  std::string_view body;
};

constexpr std::array<Asset, 5> kAssets = {{
    {"/", "text/html; charset=utf-8", kIndexHtml},
    {"/dashboard.css", "text/css; charset=utf-8", kDashboardCss},
    {"/dashboard.js", "text/javascript; charset=utf-8", kDashboardJs},
    {"/dom.js", "text/javascript; charset=utf-8", kDomJs},
    {"/treemap.js", "text/javascript; charset=utf-8", kTreemapJs},
}};

bool IsLoopbackHost(std::string_view host_header) {
  const size_t colon = host_header.rfind(':');
  std::string host(host_header.ends_with(']') ? host_header : host_header.substr(0, colon));
  absl::AsciiStrToLower(&host);
  const Result<Address> address = Address::Parse(host + ":1");
  return host == "localhost" || (address.ok() && address->IsLoopback());
}

std::string DeriveToken(std::string_view secret) {
  const KeyLabel hash = HashToLabel(std::string("dashboard key").append(secret));
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string FormatToken(std::string_view key, uint64_t serial, int64_t expires_at_s) {
  const std::string claims = fmt::format("{}-{}-", serial, expires_at_s);
  return claims + DeriveToken(claims + std::string(key));
}

// Returns N of the query "after=N", and otherwise 0.
uint64_t ParseAfterSequence(std::string_view query) {
  constexpr std::string_view kPrefix = "after=";
  uint64_t sequence = 0;
  if (query.starts_with(kPrefix)) {
    std::from_chars(query.data() + kPrefix.size(), query.data() + query.size(), sequence);
  }
  return sequence;
}

}  // namespace

bool IsLocalRequest(const HttpRequest& request) {
  return request.client.IsLoopback() && IsLoopbackHost(request.host);
}

Dashboard::Dashboard(SnapshotSource source, std::string_view secret, uint64_t memory_limit_bytes)
    : source_(std::move(source)),
      token_key_(DeriveToken(secret)),
      max_partition_bytes_(GetMaxPartitionListBytes(memory_limit_bytes)) {}

std::string Dashboard::GetUrl(const Address& address) const {
  const std::string host =
      address.IsLoopback() ? address.ToString() : fmt::format("localhost:{}", address.port);
  return fmt::format("http://{}/#{}", host, token_key_);
}

std::string Dashboard::BindUrl(std::string_view url, const Principal& holder) {
  if (url.empty()) return {};
  const size_t key_offset = url.find('#') + 1;
  return std::string(url.substr(0, key_offset)) +
         FormatToken(url.substr(key_offset), holder.serial, holder.expires_at_s);
}

void Dashboard::SetRevokedSerials(std::set<uint64_t> serials) {
  const std::lock_guard lock(revocation_mutex_);
  revoked_serials_ = std::move(serials);
}

bool Dashboard::HasToken(const HttpRequest& request) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(request.authorization), absl::ByAnyChar(" -"));
  uint64_t serial = 0;
  int64_t expires_at_s = 0;
  if (parts.size() != 4 || !absl::SimpleAtoi(parts[1], &serial) ||
      !absl::SimpleAtoi(parts[2], &expires_at_s)) {
    return false;
  }
  const std::string expected = "Bearer " + FormatToken(token_key_, serial, expires_at_s);
  const std::lock_guard lock(revocation_mutex_);
  return request.authorization.size() == expected.size() &&
         CRYPTO_memcmp(request.authorization.data(), expected.data(), expected.size()) == 0 &&
         wall_time_s_ < expires_at_s && !revoked_serials_.contains(serial);
}

std::optional<HttpResponse> Dashboard::Serve(const HttpRequest& request) {
  const auto* asset = std::ranges::find(kAssets, request.path, &Asset::path);
  if (asset == kAssets.end() && request.path != kDataPath) return std::nullopt;
  if (!IsLocalRequest(request)) {
    return HttpResponse{403,
                        "the dashboard shows paths, so it is served only to this host, as "
                        "localhost or a loopback address; use an SSH tunnel\n"};
  }
  if (asset != kAssets.end()) {
    return HttpResponse{200, std::string(asset->body), std::string(asset->content_type)};
  }
  if (HasToken(request)) return ServeData(ParseAfterSequence(request.query));
  return HttpResponse{403,
                      "the access token is missing or out of date; open this node's dashboard_url "
                      "from `ridgeway status --json`\n"};
}

// Only one thread waits long for the cluster, so the others stay free for /health and /metrics.
HttpResponse Dashboard::ServeData(uint64_t after_sequence) {
  std::unique_lock lock(mutex_);
  if (!is_refreshing_ && std::chrono::steady_clock::now() >= refresh_time_ + kMinRefreshInterval) {
    RefreshSnapshot(lock);
  }
  refresh_ended_.wait_until(lock, refresh_start_time_ + kMaxSharedWaitTime,
                            [this] { return is_current_ || !is_refreshing_; });
  if (!is_current_)
    return {503, "the node has not joined the cluster, or its event loop is stalled\n"};
  return {200, AddEventsJson(snapshot_json_, events_, after_sequence), "application/json"};
}

// Releases `lock` while it waits for `source_`.
void Dashboard::RefreshSnapshot(std::unique_lock<std::mutex>& lock) {
  const uint64_t last_sequence = events_.empty() ? 0 : events_.back().sequence();
  // The size of the first snapshot is unknown until it exists.
  if (memory_bytes_ == 0)
    memory_bytes_ = kCopyCount * std::min(max_partition_bytes_, kMaxFirstEstimateBytes);
  is_refreshing_ = true;
  refresh_start_time_ = std::chrono::steady_clock::now();
  lock.unlock();
  std::optional<ClusterSnapshot> snapshot = source_(last_sequence);
  lock.lock();
  is_refreshing_ = false;
  refresh_ended_.notify_all();
  refresh_time_ = std::chrono::steady_clock::now();
  is_current_ = snapshot.has_value();
  std::string().swap(snapshot_json_);
  if (snapshot) {
    std::ranges::move(snapshot->events, std::back_inserter(events_));
    size_t tree_event_count = std::ranges::count_if(events_, IsTreeEvent);
    RemoveOldEvents(events_, kMaxEventCount, tree_event_count);
    snapshot_json_ = FormatSnapshotJson(*snapshot, max_partition_bytes_);
  }
  uint64_t data_bytes = snapshot_json_.size();
  for (const pb::Event& event : events_) data_bytes += event.ByteSizeLong();
  memory_bytes_ = kCopyCount * data_bytes;
}

void Dashboard::ReleaseIdleData(TimePoint now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || memory_bytes_ == 0 || is_refreshing_ || now < refresh_time_ + kIdleTimeout) return;
  is_current_ = false;
  std::string().swap(snapshot_json_);
  events_ = {};
  memory_bytes_ = 0;
}

}  // namespace ridgeway
