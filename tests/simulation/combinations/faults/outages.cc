#include <fmt/ranges.h>

#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// Crashes, pauses and partitions, from milliseconds to minutes. Many hit the leader or the majority
// of a shard at a step of a transaction. Each seed has only some kinds.
class Outages final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    std::vector<Kind> kinds = {Kind::kCrash, Kind::kCrash};
    for (const Kind kind : {Kind::kPause, Kind::kIsolation, Kind::kBrokenLinks, Kind::kLateDelivery,
                            Kind::kDiskStall, Kind::kFullDisk}) {
      if (random_.GenerateBool(0.3)) kinds.push_back(kind);
    }
    const Duration mean_interval = Choose<Duration>({700ms, 3s, 6s});
    while (WaitForNextAction(actor, mean_interval)) {
      const ShardId shard = world_.WaitForShardStep(actor, random_.GenerateBool(0.7) ? 1s : 0s);
      if (world_.forbids_faults() || !world_.IsActive()) continue;
      const Duration duration = GenerateDuration(mean_interval);
      const Kind kind = ChooseFrom(kinds);
      const std::set<size_t> indexes = SelectNodes(shard);
      world_.Trace("outage of kind {} on node indexes {} for {:.3f} s", static_cast<int>(kind),
                   indexes, ToSeconds(duration));
      for (const size_t index : indexes)
        world_.faults().EndFaultAfter(BeginFault(kind, index, duration), duration);
      if (random_.GenerateBool(0.7)) world_.SleepWhileActive(actor, duration);
    }
  }

 private:
  enum class Kind : uint8_t {
    kCrash,
    kPause,
    kIsolation,
    kBrokenLinks,
    kLateDelivery,
    kDiskStall,
    kFullDisk
  };

  Duration GenerateDuration(Duration mean_interval) {
    if (random_.GenerateBool(0.3)) return random_.GenerateDuration(1ms, 300ms);
    if (!std::exchange(has_long_fault_left_, false))
      return random_.GenerateDuration(mean_interval / 4, 3 * mean_interval);
    const Duration duration = random_.GenerateDuration(1min, 6min);
    world_.ExtendForLongOutage(duration);
    RIDGEWAY_COVER("combination.outage_of_minutes");
    return duration;
  }

  std::set<size_t> SelectNodes(ShardId shard) {
    const size_t node_count = world_.cluster().GetNodeCount();
    const size_t leader_index = world_.cluster().FindLeaderIndex(shard).value_or(0);
    const uint64_t choice = random_.GenerateBelow(20);
    if (choice < 3) return {random_.GenerateBelow(node_count)};
    std::set<size_t> indexes = {leader_index};
    if (choice < 10) return indexes;
    const std::set<size_t> voters = world_.FindVoterIndexes(shard);
    while (indexes.size() <= voters.size() / 2) indexes.insert(ChooseFrom(voters));
    for (size_t index = 0; choice == 19 && index < node_count; ++index) indexes.insert(index);
    return indexes;
  }

  FaultTable::FaultId BeginFault(Kind kind, size_t index, Duration duration) {
    FaultTable& faults = world_.faults();
    Machine& machine = world_.cluster().GetMachine(index);
    DiskConditions& disk = machine.GetDisk().GetConditions();
    switch (kind) {
      case Kind::kCrash:
        return faults.CrashNode(index);
      case Kind::kPause:
        return faults.PauseNode(index);
      case Kind::kIsolation:
        return faults.IsolateNodes({index});
      case Kind::kBrokenLinks:
        return faults.BlockLinks(SelectLinks(machine.GetAddress()));
      case Kind::kLateDelivery:
        return DelayDelivery(machine.GetAddress(),
                             std::min<Duration>(duration, FaultTable::kMaxMessageDelay));
      case Kind::kDiskStall:
        disk.is_stalled = true;
        return faults.AddFault([&disk] { disk.is_stalled = false; });
      case Kind::kFullDisk:
        break;
    }
    disk.capacity_bytes = machine.GetDisk().GetUsedBytes();
    return faults.AddFault([&disk] { disk.capacity_bytes = DiskConditions().capacity_bytes; });
  }

  FaultTable::FaultId DelayDelivery(const Address& node, Duration delay) {
    Network& network = world_.simulator().GetNetwork();
    network.StallDelivery(node, delay);
    return world_.faults().AddFault([&network, node] { network.StallDelivery(node, {}); });
  }

  std::vector<FaultTable::Link> SelectLinks(const Address& node) {
    std::vector<Address> peers = world_.cluster().GetAddresses();
    std::ranges::copy(world_.clients().addresses(), std::back_inserter(peers));
    std::erase(peers, node);
    std::vector<FaultTable::Link> links;
    for (const Address& peer : peers) {
      if (random_.GenerateBool(0.3)) links.emplace_back(node, peer);
      if (random_.GenerateBool(0.3)) links.emplace_back(peer, node);
    }
    return links;
  }

  bool has_long_fault_left_ = random_.GenerateBool(0.03);
};

const FeatureRegistration<Outages> kRegistration("outages", 0.7);

}  // namespace
}  // namespace ridgeway::simulation
