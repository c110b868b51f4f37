#pragma once

#include <fmt/format.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <typeindex>

#include "simulation/combinations/actor.h"
#include "simulation/combinations/client_pool.h"
#include "simulation/combinations/fault_table.h"
#include "simulation/combinations/state_observer.h"

namespace ridgeway::simulation {

// One run of the program `ridgeway`, with --json.
struct CommandRecord {
  std::vector<std::string> arguments;
  TimePoint start_time;
  std::optional<int> exit_status;  // Absent if it was killed.
  std::string output;
  std::string errors;

  bool has_succeeded() const { return exit_status == 0; }
  bool IsSubcommand(std::string_view group, std::string_view name) const {
    return arguments[0] == group && arguments[1] == name;
  }
  bool HasArgument(std::string_view argument) const;
  bool HasError(std::string_view text) const { return errors.find(text) != std::string::npos; }
};

// All that the features of one run share.
class World {
 public:
  static constexpr size_t kMaxNodeCount = 9;

  World(uint64_t seed, bool prints_trace);
  ~World();

  void CreateCluster(const std::function<void(size_t index, NodeOptions&)>& configure_node);

  Simulator& simulator() { return simulator_; }
  SimulatedCluster& cluster() { return *cluster_; }
  StateObserver& observer() { return *observer_; }
  FaultTable& faults() { return *faults_; }
  ClientPool& clients() { return *clients_; }
  size_t domain_count() const { return domain_count_; }

  // Returns the one instance of a model that several features use. The first call constructs it
  // from this world, so make that call in Feature::StartObserving.
  template <typename Model>
  Model& GetModel() {
    std::shared_ptr<void>& model = models_[typeid(Model)];
    if (model == nullptr) model = std::make_shared<Model>(*this);
    return *static_cast<Model*>(model.get());
  }

  // The true time. The running time omits what SkipTime has added.
  TimePoint Now() const { return simulator_.Now(); }
  Duration GetRunningTime() const { return Now() - start_time_ - skipped_time_; }
  // Suspends all machines for `duration`, and then for five more minutes in steps, because a leader
  // counts the samples of its watermark. The trash expires only after those.
  void SkipTime(Actor& actor, Duration duration);

  // Returns a condition that holds after `delay`.
  std::function<bool()> CreateTimeout(Duration delay) const {
    return [this, end = Now() + delay] { return Now() >= end; };
  }

  void BeginActivePhase(Duration duration) { active_end_ = GetRunningTime() + duration; }
  void ExtendActivePhase(Duration min_remaining_time);
  bool IsActive() const { return !has_failed() && GetRunningTime() < active_end_; }

  // Extends the active phase beyond an outage of minutes.
  void ExtendForLongOutage(Duration outage_duration);

  // Returns false, and early, if the active phase ends.
  bool SleepWhileActive(Actor& actor, Duration duration);

  // Returns a shard at the moment when a transaction or migration takes a step on it, or a random
  // one after `timeout`.
  ShardId WaitForShardStep(Actor& actor, Duration timeout);

  // Since this time, no leader has changed, no node has started or exited, and there has been no
  // fault but nodes that are down. The documented deadlines apply only then.
  TimePoint GetStableSince() const;

  // Returns the indexes of the nodes that are voters of `group`, by the latest state.
  std::set<size_t> FindVoterIndexes(GroupId group);

  // Null if no node runs.
  const ClusterMap* FindNewestMap();

  Actor& StartActor(std::function<void(Actor&)> body, SimulatedCluster* target = nullptr);

  // Runs the product's command line, which is split at spaces, against `target` or this cluster.
  // It has the credential of `caller`, and gets SIGINT or SIGKILL once `should_interrupt` returns
  // true.
  CommandRecord RunCommand(Actor& caller, std::string_view command_line,
                           const std::function<bool()>& should_interrupt = nullptr,
                           SimulatedCluster* target = nullptr);

  // Blocks until the call that `start` begins has ended.
  static CallRecord AwaitCall(Actor& actor, absl::FunctionRef<void(ClientPool::Callback)> start);

  // Call these two from an actor.
  Result<pb::StatusReply> FetchStatus();
  bool IsSettled();

  // Faults that destroy disks, or whose effect must be known, exclude each other. Returns false
  // unless the cluster is settled and has no such fault. Call it from an actor.
  bool TryBeginExclusiveFault();
  // Ends all other faults, and permits none until EndExclusiveFault.
  void ForbidOtherFaults();
  void EndExclusiveFault() { has_exclusive_fault_ = forbids_faults_ = false; }
  bool forbids_faults() const { return forbids_faults_; }

  // Starts an unrelated cluster, which has no faults and no checkers.
  SimulatedCluster& AddCluster() {
    return other_clusters_.emplace_back(simulator_, ClusterOptions());
  }

  // Returns a new name for a real file, which the world removes.
  std::string CreateFileName();

  // The first failure ends the run.
  template <typename... Arguments>
  void Fail(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    RecordFailure(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  bool has_failed() const { return !failure_.empty(); }
  const std::string& failure() const { return failure_; }

  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (prints_trace()) PrintTrace(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  bool prints_trace() const { return prints_trace_ && !has_failed(); }

  // Stops the nodes, and lets every actor return, killed commands too.
  void DrainActors();

  // Only for commands against this cluster.
  Signal<CommandRecord> command_started;
  Signal<CommandRecord> command_ended;

  // Data may then expire late, and the times in reports may be wrong.
  bool has_wrong_clock = false;
  // The last time at which a node had been short of memory for long enough to purge the trash.
  TimePoint last_shortage_time;

 private:
  ClientConfig CreateClientConfig(SimulatedCluster& target);
  void RecordFailure(std::string_view message);
  void PrintTrace(std::string_view message) const;

  const uint64_t seed_;
  const bool prints_trace_;
  std::map<std::type_index, std::shared_ptr<void>> models_;
  Simulator simulator_;
  const TimePoint start_time_ = simulator_.Now();
  std::unique_ptr<SimulatedCluster> cluster_;
  std::unique_ptr<StateObserver> observer_;
  std::unique_ptr<FaultTable> faults_;
  std::unique_ptr<ClientPool> clients_;
  std::deque<SimulatedCluster> other_clusters_;
  std::deque<Actor> actors_;
  std::list<std::pair<Actor*, ShardId>> step_waiters_;
  std::vector<std::string> file_names_;
  size_t domain_count_ = 0;
  Duration skipped_time_{};
  Duration active_end_{};
  bool has_exclusive_fault_ = false;
  bool forbids_faults_ = false;
  std::string failure_;
};

}  // namespace ridgeway::simulation
