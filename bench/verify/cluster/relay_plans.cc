#include "bench/verify/cluster/relay_plans.h"

#include <absl/algorithm/container.h>

#include "routing/hot_shard_table.h"

namespace ridgeway::verify {

std::string EncodeRelayPlans(const pb::StatusReply& status) {
  // Few relays make it likely that two reads of one path meet in a relay.
  constexpr size_t kMaxRelayCount = 2;
  std::string encoded;
  for (const pb::GroupStatus& shard : status.shards()) {
    ReadPlan plan{.shard = shard.id(),
                  .version = 1,
                  .expiry = TimePoint(ReadPlan::kLifetime),
                  .leader_weight = ReadPlan::kTotalWeight / 2};
    for (int step = 0; step < status.nodes_size() && plan.targets.size() < kMaxRelayCount; ++step) {
      const pb::NodeStatus& node =
          status.nodes((static_cast<int>(shard.id()) + step) % status.nodes_size());
      const Result<Address> address = Address::Parse(node.address());
      if (address.ok() && !absl::c_linear_search(shard.replicas(), node.id()))
        plan.targets.push_back(*address);
    }
    if (!plan.targets.empty()) AppendReadPlan(plan, TimePoint(), encoded);
  }
  return encoded;
}

}  // namespace ridgeway::verify
