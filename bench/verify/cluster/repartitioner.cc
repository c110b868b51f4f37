#include "bench/verify/cluster/repartitioner.h"

#include <algorithm>

#include "base/path.h"
#include "client/control.h"

namespace ridgeway::verify {
namespace {

constexpr Duration kChangeTimeout = 2s;
constexpr uint64_t kMaxFragmentCount = 4;

}  // namespace

void Repartitioner::StartChange(std::function<void()> done) {
  std::vector<std::string> paths = workload_.GetDirectoryPaths();
  if (random_.GenerateChance(0.2) && std::ranges::any_of(paths, Workload::IsFlatPath)) {
    std::erase_if(paths, std::not_fn(Workload::IsFlatPath));
  }
  PartitionChange change{.path = paths[random_.GenerateBelow(paths.size())],
                         .started_at = clock_()};
  SendControlRequest(
      client_, GenerateRequest(change.path), kChangeTimeout,
      [this, change, done = std::move(done)](const Result<pb::ControlReply>& reply) mutable {
        if (reply.ok() && reply->has_status()) {
          for (const pb::GroupStatus& shard : reply->status().shards()) {
            shards_.push_back(shard.id());
          }
        } else if (reply.ok()) {
          change.finished_at = clock_();
          changes_.push_back(std::move(change));
        }
        done();
      });
}

pb::ControlRequest Repartitioner::GenerateRequest(const std::string& path) {
  pb::ControlRequest request;
  const double rank = random_.GenerateFraction();
  if (shards_.empty()) {
    request.mutable_status();
  } else if (rank < 0.5) {
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(shards_[random_.GenerateBelow(shards_.size())]);
  } else if (rank < 0.8) {
    request.mutable_split()->set_path(path);
    request.mutable_split()->set_fragment_count(2 + random_.GenerateBelow(kMaxFragmentCount - 1));
  } else {
    request.mutable_merge()->set_path(path);
  }
  return request;
}

Duration GetLongestWriteDelay(const History& history, const std::vector<PartitionChange>& changes) {
  Duration longest_delay{0};
  for (const OperationRecord& operation : history.operations) {
    const auto overlaps_operation = [&](const PartitionChange& change) {
      return change.started_at <= operation.returned_at &&
             change.finished_at >= operation.invoked_at &&
             HasPathPrefix(operation.path, change.path);
    };
    const Duration latency = operation.returned_at - operation.invoked_at;
    if (latency > longest_delay && operation.is_write() && Workload::IsFlatPath(operation.path) &&
        std::ranges::any_of(changes, overlaps_operation)) {
      longest_delay = latency;
    }
  }
  return longest_delay;
}

}  // namespace ridgeway::verify
