#include "shard/coordination/participant_monitor.h"

#include "base/coverage.h"
#include "base/path.h"
#include "shard/coordination/preparation.h"

namespace ridgeway {
namespace {

constexpr Duration kProbeTimeout = 10s;
constexpr Duration kCommitLatencyLifetime = 30s;
constexpr Duration kSearchInterval = 500ms;

}  // namespace

bool ParticipantMonitor::IsOwnerSuspected(std::string_view path) const {
  return !suspected_shards_.empty() && !IsRootPath(path) &&
         suspected_shards_.contains(
             caller_.FindFirstHop(GetEntryRouteKey(context_.node.hash_seed, path)).shard());
}

Duration ParticipantMonitor::GetStepTimeout() const {
  const bool is_current = context_.loop.Now() < commit_latency_expiry_;
  return std::max(GetPrepareTimeout(context_), is_current ? 4 * commit_latency_ : 0ns);
}

void ParticipantMonitor::RecordTimeout(ShardId shard) {
  RIDGEWAY_COVER("shard.participant_suspected");
  if (suspected_shards_.insert(shard).second) SendProbe(shard, Duration::max());
}

bool ParticipantMonitor::TryStartSearch() {
  if (context_.loop.Now() < next_search_time_) return false;
  next_search_time_ = context_.loop.Now() + kSearchInterval;
  return true;
}

void ParticipantMonitor::SendProbe(ShardId shard, Duration previous_latency) {
  pb::ShardRequest request;
  request.mutable_command()->mutable_resolve_batch();
  const TimePoint start_time = context_.loop.Now();
  caller_.Call(shard, request, kProbeTimeout, [=, this](const pb::ShardReply& reply) {
    if (reply.timed_out()) return SendProbe(shard, Duration::max());
    const TimePoint now = context_.loop.Now();
    const Duration latency = std::min(now - start_time, previous_latency);
    // The first answer may have waited for the end of a pause.
    if (previous_latency == Duration::max() && 4 * latency > GetStepTimeout()) {
      return SendProbe(shard, latency);
    }
    suspected_shards_.erase(shard);
    if (now < commit_latency_expiry_ && latency < commit_latency_) return;
    commit_latency_ = latency;
    commit_latency_expiry_ = now + kCommitLatencyLifetime;
  });
}

}  // namespace ridgeway
