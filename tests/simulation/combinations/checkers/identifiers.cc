#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// No entry id, file version, garbage sequence or node id is issued twice, whatever a recovery
// loses.
class IdentifierChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    world_.clients().call_ended.Subscribe(this, &IdentifierChecker::CheckResult);
    world_.observer().shard_changed.Subscribe(this, &IdentifierChecker::CheckCounters);
    CheckNodeIds();
  }

 private:
  void CheckResult(const CallRecord& call) {
    const bool is_update = call.operation == "update";
    if (!call.status.ok() ||
        (!is_update && call.operation != "create" && call.operation != "mkdir"))
      return;
    const auto& entry = call.GetValue<Entry>();
    if (!is_update && !entry_ids_.insert(entry.id).second)
      world_.Fail("{} got the id {:x} of an earlier entry", call.path, entry.id);
    if (!versions_.emplace(entry.id, entry.version).second)
      world_.Fail("{} got its version {} again", call.path, entry.version);
  }

  // A counter that is too low would repeat a value only at a later write, which few runs have.
  void CheckCounters(const ShardView& before, const ShardView& after) {
    if (after.is_offline() || after.index == 0) return;
    for (const auto& [id, entry] : after.SelectEntries(after.changed_ids)) {
      uint64_t& max_counter = max_version_counters_[id];
      if (before.is_offline() && !entry.is_directory && entry.version_counter < max_counter) {
        world_.Fail("the recovery set the version of {} back from {} to {}", entry.path,
                    max_counter, entry.version_counter);
      }
      max_counter = entry.version_counter;
    }
    const uint64_t sequence = after.garbage.next_sequence();
    auto& ranges = sequence_ranges_[after.id];
    ranges.try_emplace(after.incarnation(), sequence, sequence).first->second.second = sequence;
    for (const auto& [incarnation, range] : ranges) {
      if (sequence < range.first || sequence >= range.second) continue;
      world_.Fail("shard {} issues the garbage sequences from {} again", after.id, sequence);
    }
  }

  void CheckNodeIds() {
    if (const ClusterMap* map = world_.FindNewestMap()) {
      for (const auto& [id, node] : map->nodes()) {
        if (node.join_token() == 0 ||
            join_tokens_.try_emplace(id, node.join_token()).first->second == node.join_token())
          continue;
        world_.Fail("two nodes got the id {}", id);
      }
    }
    world_.simulator().Schedule(100ms, [this] { CheckNodeIds(); });
  }

  std::set<EntryId> entry_ids_;
  std::set<std::pair<EntryId, uint64_t>> versions_;
  std::map<EntryId, uint64_t> max_version_counters_;
  // The first sequence and the end, for each incarnation of each shard.
  std::map<ShardId, std::map<uint64_t, std::pair<uint64_t, uint64_t>>> sequence_ranges_;
  std::map<NodeId, uint64_t> join_tokens_;
};

const FeatureRegistration<IdentifierChecker> kRegistration("check_identifiers", 1);

}  // namespace
}  // namespace ridgeway::simulation
