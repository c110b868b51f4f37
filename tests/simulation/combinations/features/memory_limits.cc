#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/memory_limit.h"
#include "simulation/combinations/path_generator.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {
namespace {

// No node is short of memory below this fraction of its limit, or after less than this time.
constexpr double kShortageFraction = 0.80;
constexpr Duration kShortageDuration = 2500ms;

// A node's resident size follows the size of its states and their copies, and large files fill the
// nodes and their trash. Brief peaks, as of buffers, must purge nothing.
class MemoryLimits final : public Feature {
 public:
  using Feature::Feature;

  void ConfigureNode(size_t index, NodeOptions& options) override {
    options.memory_limit_bytes = limit_bytes_;
    options.max_retry_bytes = limit_bytes_ / 5;
    options.measure_usage = [this, index] { return ProcessUsage{MeasureNode(index)}; };
  }

  void StartObserving() override {
    model_ = &world_.GetModel<MemoryLimitModel>();
    model_->limit_bytes = limit_bytes_;
    model_->base_bytes = limit_bytes_ * other_percent_ / 100;
  }

  void RunActivePhase(Actor& actor) override {
    const size_t padding_count = random_.GenerateBetween(50, 400);
    while (WaitForNextAction(actor, 700ms)) {
      if (random_.GenerateBool(0.1)) peak_end_ = Now() + random_.GenerateDuration({}, 2s);
      const std::string directory = paths_.GenerateDirectoryPath();
      World::AwaitCall(actor, [&](const auto& done) { world_.clients().Mkdir(directory, done); });
      for (uint64_t index = random_.GenerateBelow(12); index > 0; --index) {
        world_.clients().CreateFile(fmt::format("{}/large{}", directory, index), /*replaces=*/false,
                                    padding_count);
      }
      actor.Sleep(50ms);
      if (random_.GenerateBool(0.8)) world_.clients().RemoveTree(directory, /*is_permanent=*/false);
    }
  }

 private:
  uint64_t MeasureNode(size_t index) {
    if (model_ == nullptr) return 0;  // The cluster does not exist yet.
    std::map<ShardId, uint64_t> largest_states;
    std::set<ShardId> local_shards;
    uint64_t state_bytes = 0;
    VisitReplicas(world_.cluster(), [&](size_t node_index, raft::Group&, const Replica& replica) {
      const ShardState& state = replica.state();
      largest_states[state.shard()] = std::max(largest_states[state.shard()], state.GetBytes());
      if (node_index != index) return;
      local_shards.insert(state.shard());
      state_bytes += state.GetBytes();
    });
    // A lagging replica needs the memory of a current one.
    uint64_t current_state_bytes = 0;
    for (const ShardId shard : local_shards) current_state_bytes += largest_states[shard];
    if (model_->IsGrowthUnlimited()) {
      RecordRequiredBytes(current_state_bytes - state_bytes, last_snapshot_spare_times_[index]);
      return 0;
    }
    last_snapshot_spare_times_[index] = Now();
    uint64_t other_bytes = model_->base_bytes;
    if (Now() < peak_end_)
      other_bytes = std::max(other_bytes + state_bytes, limit_bytes_ * 88 / 100) - state_bytes;
    RecordRequiredBytes(other_bytes + current_state_bytes, last_spare_times_[index]);
    return other_bytes + state_bytes + model_->MeasureReplicas(index).copy_bytes;
  }

  void RecordRequiredBytes(uint64_t required_bytes, TimePoint& last_spare_time) {
    if (required_bytes < kShortageFraction * limit_bytes_) last_spare_time = Now();
    if (last_spare_time + kShortageDuration < Now()) world_.last_shortage_time = Now();
  }

  PathGenerator paths_{world_};
  const uint64_t limit_bytes_ = random_.GenerateBetween(1'000'000, 3'000'000);
  const uint64_t other_percent_ = random_.GenerateBetween(55, 78);
  std::map<size_t, TimePoint> last_spare_times_;
  std::map<size_t, TimePoint> last_snapshot_spare_times_;
  TimePoint peak_end_;
  MemoryLimitModel* model_ = nullptr;
};

const FeatureRegistration<MemoryLimits> kRegistration("memory_limits", 0.2);

}  // namespace
}  // namespace ridgeway::simulation
