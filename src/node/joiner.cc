#include "node/joiner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "base/backoff.h"
#include "node/node_files.h"
#include "node/rpc/peer_envelope.h"

namespace ridgeway {
namespace {

constexpr Duration kFirstRequestDelay = 2ms;
constexpr Duration kMinRetryDelay = 40ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kWarningInterval = 10s;

}  // namespace

Joiner::Joiner(const NodeRuntime& runtime, const NodeOptions& options, SeedList& seeds,
               DoneCallback done)
    : runtime_(runtime),
      options_(options),
      seeds_(seeds),
      done_(std::move(done)),
      token_(runtime.loop.GenerateRandom() | 1),
      start_time_(runtime.loop.Now()),
      next_warning_time_(start_time_ + kWarningInterval),
      retry_timer_(runtime.loop) {
  spdlog::info("event=joining address={}", options.address.ToString());
  retry_timer_.Start(kFirstRequestDelay, [this] { SendRequests(); });
}

void Joiner::SendRequests() {
  pb::NodeMessage message;
  message.mutable_join_request()->set_token(token_);
  message.mutable_join_request()->set_address(options_.address.ToString());
  message.mutable_join_request()->set_oldest_feature_version(options_.feature_versions.oldest);
  message.mutable_join_request()->set_newest_feature_version(options_.feature_versions.newest);
  std::string header;
  AppendEnvelope({}, header);
  const TimePoint now = runtime_.loop.Now();
  for (const Address& seed : seeds_.TakeNextAddresses()) {
    runtime_.peer_network.Send(seed, PeerPriority::kUrgent, header, message.SerializeAsString());
  }
  if (now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn(
        "event=join_pending message=[no seed has admitted this node; check `seeds`, the "
        "credentials, and that the cluster was bootstrapped and its controller has a majority]");
  }
  retry_timer_.Start(GetBackoffDelay(now - start_time_, kMinRetryDelay, kMaxRetryDelay,
                                     runtime_.loop.GenerateRandom(), /*divisor=*/4),
                     [this] { SendRequests(); });
}

void Joiner::HandleMessage(const Address& sender, std::string_view message) {
  const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(message);
  pb::NodeMessage parsed;
  if (!envelope || envelope->channel != PeerChannel::kNode ||
      !parsed.ParseFromArray(message.data(), message.size())) {
    return;
  }
  if (parsed.has_map_fetch()) return address_exchange_.HandleMapFetch(sender, *envelope);
  if (!retry_timer_.IsRunning() || parsed.join_reply().token() != token_) return;
  retry_timer_.Cancel();
  const Status version_status =
      options_.feature_versions.CheckClusterVersion(parsed.join_reply().feature_version());
  if (!version_status.ok()) return options_.on_fatal_error(version_status);
  pb::NodeIdentity identity;
  identity.set_node(parsed.join_reply().node());
  *identity.mutable_cluster() = parsed.join_reply().cluster();
  if (parsed.join_reply().feature_version() >= kJoinTokenFeatureVersion)
    identity.set_join_token(token_);
  auto status = std::make_shared<Status>();
  runtime_.loop.RunInBackground(
      BackgroundExecutor::kLog,
      [&file_system = runtime_.file_system, identity, status] {
        *status = SaveIdentity(file_system, identity);
      },
      guard_.Wrap([this, identity, status, sender] {
        if (!status->ok()) return options_.on_fatal_error(*status);
        DoneCallback done = std::move(done_);
        done(identity, sender);
      }));
}

}  // namespace ridgeway
