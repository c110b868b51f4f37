#include "shard/serving/leader_notifier.h"

#include "base/coverage.h"
#include "protocol/request_id.h"

namespace ridgeway {
namespace {

constexpr Duration kPollInterval = 4ms;
constexpr Duration kRedirectLifetime = 500ms;  // A client's longest backoff.
// Bounds the writes that one replica sends to a new leader at once.
constexpr size_t kMaxRedirectCount = 512;

}  // namespace

void LeaderNotifier::RecordRedirect(const ClientOrigin& origin, const Request& request) {
  const NodeId leader = GetServingLeader();
  // Such a client only had a stale route.
  if (leader != kNoNode && !IsRetryId(request.request_id)) return;
  if (redirects_.empty()) timer_.Start(kPollInterval, [this] { PollLeader(); });
  if (redirects_.empty() || leader == kNoNode) last_leader_ = leader;
  if (redirects_.size() == kMaxRedirectCount) redirects_.pop_front();
  redirects_.push_back(
      {origin, request.request_id, request.feed_position, context_.loop.Now() + kRedirectLifetime});
}

NodeId LeaderNotifier::GetServingLeader() const {
  const NodeId leader = context_.group.GetLeader();
  return leader == context_.node.id && !context_.group.IsLeader() ? kNoNode : leader;
}

void LeaderNotifier::PollLeader() {
  while (!redirects_.empty() && redirects_.front().expiry_time <= context_.loop.Now()) {
    redirects_.pop_front();
  }
  const NodeId leader = GetServingLeader();
  if (std::exchange(last_leader_, leader) != leader && leader != kNoNode) {
    for (const Redirect& redirect : std::exchange(redirects_, {})) {
      RIDGEWAY_COVER("shard.client_notified_of_leader");
      Request request;
      request.request_id = redirect.request_id;
      request.feed_position = redirect.feed_position;
      send_(redirect.origin, request);
    }
  }
  if (!redirects_.empty()) timer_.Start(kPollInterval, [this] { PollLeader(); });
}

}  // namespace ridgeway
