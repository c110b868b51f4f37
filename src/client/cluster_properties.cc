#include "client/cluster_properties.h"

#include "client/calls/dispatcher.h"

namespace ridgeway {

void ClusterPropertyCache::GetProperties(uint32_t min_cached_version, Callback done) {
  if (properties_ && properties_->feature_version >= min_cached_version &&
      cluster_change_count_ == dispatcher_.cluster_change_count()) {
    return done(*properties_);
  }
  waiters_.push_back({OperationScope::GetFlag(), std::move(done)});
  if (waiters_.size() == 1) SendQuery();
}

void ClusterPropertyCache::SendQuery() {
  pb::ControlRequest request;
  request.mutable_route_query()->set_omit_scope(true);
  dispatcher_.control().SendRequest(
      request, dispatcher_.timeout(), [this](const Result<pb::ControlReply>& reply) {
        if (!reply.ok()) return DeliverProperties(reply.status());
        properties_ = {std::max<uint32_t>(reply->routes().feature_version(), kOldestFeatureVersion),
                       reply->routes().hash_seed()};
        cluster_change_count_ = dispatcher_.cluster_change_count();
        DeliverProperties(*properties_);
      });
}

void ClusterPropertyCache::DeliverProperties(const Result<ClusterProperties>& properties) {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const OperationScope scope(std::move(waiter.abandonment));
    waiter.done(properties);
  }
}

}  // namespace ridgeway
