#include "node/dashboard/dashboard.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>

#include "node/dashboard/assets.h"
#include "runtime/security/aead.h"

namespace ridgeway {
namespace {

// However many pages are open, the cluster is asked at most this often.
constexpr Duration kMinRefreshInterval = 1s;
constexpr size_t kMaxEventCount = 1000;
constexpr std::string_view kDataPath = "/dashboard.json";

struct Asset {
  std::string_view path;
  std::string_view content_type;
  std::string_view body;
};

constexpr std::array<Asset, 4> kAssets = {{
    {"/", "text/html; charset=utf-8", kIndexHtml},
    {"/dashboard.css", "text/css; charset=utf-8", kDashboardCss},
    {"/dashboard.js", "text/javascript; charset=utf-8", kDashboardJs},
    {"/treemap.js", "text/javascript; charset=utf-8", kTreemapJs},
}};

bool IsLoopbackHost(std::string_view host_header) {
  const size_t colon = host_header.rfind(':');
  std::string host(host_header.ends_with(']') ? host_header : host_header.substr(0, colon));
  absl::AsciiStrToLower(&host);
  const Result<Address> address = Address::Parse(host + ":1");
  return host == "localhost" || (address.ok() && address->IsLoopback());
}

std::string GenerateToken() {
  std::array<uint8_t, 16> bytes{};
  FillRandom(bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace

bool IsLocalRequest(const HttpRequest& request) {
  return request.client.IsLoopback() && IsLoopbackHost(request.host);
}

Dashboard::Dashboard(SnapshotSource source) : source_(std::move(source)), token_(GenerateToken()) {}

std::string Dashboard::GetUrl(const Address& address) const {
  const std::string host =
      address.IsLoopback() ? address.ToString() : fmt::format("localhost:{}", address.port);
  return fmt::format("http://{}/#{}", host, token_);
}

bool Dashboard::HasToken(const HttpRequest& request) const {
  const std::string expected = "Bearer " + token_;
  return request.authorization.size() == expected.size() &&
         CRYPTO_memcmp(request.authorization.data(), expected.data(), expected.size()) == 0;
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
  if (HasToken(request)) return ServeData();
  return HttpResponse{403,
                      "the access token is missing or out of date; open this node's dashboard_url "
                      "from `ridgeway status --json`\n"};
}

// Only one thread waits for the cluster, so the others stay free for /health and /metrics.
HttpResponse Dashboard::ServeData() {
  std::unique_lock lock(mutex_);
  if (!is_refreshing_ && std::chrono::steady_clock::now() >= refresh_time_ + kMinRefreshInterval) {
    is_refreshing_ = true;
    lock.unlock();
    std::optional<std::string> json = FetchJson();
    lock.lock();
    json_ = std::move(json);
    refresh_time_ = std::chrono::steady_clock::now();
    is_refreshing_ = false;
  }
  if (!json_) return {503, "the node has not joined the cluster, or its event loop is stalled\n"};
  return {200, *json_, "application/json"};
}

std::optional<std::string> Dashboard::FetchJson() {
  std::optional<ClusterSnapshot> snapshot =
      source_(events_.empty() ? 0 : events_.back().sequence());
  if (!snapshot) return std::nullopt;
  std::ranges::move(snapshot->events, std::back_inserter(events_));
  while (events_.size() > kMaxEventCount) events_.pop_front();
  snapshot->events = events_;
  return FormatSnapshotJson(*snapshot);
}

}  // namespace ridgeway
