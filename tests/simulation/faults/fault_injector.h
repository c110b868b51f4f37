#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// Injects faults at random times, and at the steps of transactions and migrations. The seed also
// decides which kinds occur in a run, because a run with all kinds at once makes too little
// progress to reach deep states.
//
// Any number of nodes may crash, pause or be cut off. At most one disk is ever damaged, so a
// majority of each group keeps its data.
class FaultInjector {
 public:
  FaultInjector(Simulator& simulator, SimulatedCluster& cluster, std::vector<Address> clients);

  // Call after each simulator event. May crash a leader whose transaction state has just changed.
  void OnEvent();

  // Ends every fault, and restarts every node.
  void Heal();

 private:
  enum class Kind : uint8_t {
    kKill,
    kPowerLoss,
    kClusterPowerLoss,
    kGracefulStop,
    kPause,
    kIsolation,
    kOneWayPartition,
    kClientPartition,
    kDiskStall,
    kFullDisk,
    kDiskDamage,
    kClockJump,
    kLeaderTransfer,
    kCount,
  };

  // What a leader has applied of its transactions: the counts of intents, records, committed
  // records, and prepared imports, and the last intent id.
  using Step = std::tuple<size_t, size_t, size_t, bool, uint64_t>;

  void GenerateNetworkConditions();
  void ScheduleFault();
  void Inject(Kind kind, size_t index);
  void Isolate(const Address& node);
  void DamageDisk(size_t index);
  void TransferLeadership(size_t index);
  void Undo(Task undo);
  void Restart(size_t index);
  void FillDisk(size_t index);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  Random& random_;
  const std::vector<Address> clients_;
  std::vector<Kind> kinds_;
  Duration mean_interval_;
  double step_fault_probability_ = 0;
  std::map<ShardId, Step> steps_;
  std::optional<size_t> damaged_index_;
  std::optional<DiskImage> old_image_;
  std::set<const Process*> stopped_processes_;
  bool is_healed_ = false;
};

}  // namespace ridgeway::simulation
