#include "simulation/combinations/world.h"

#include <absl/strings/str_split.h>

#include <filesystem>

#include "cli/commands/commands.h"
#include "shard/watermark_clock.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kPhasePollInterval = 500ms;
// The active phase lasts this much longer than an outage of minutes.
constexpr Duration kOutageMargin = 10s;

int RunProgram(const std::vector<std::string>& arguments) {
  std::vector<const char*> pointers = {"ridgeway", "--json", "--config", "client.toml"};
  for (const std::string& argument : arguments) pointers.push_back(argument.c_str());
  return RunCommandLine(DescribeRidgewayProgram(), static_cast<int>(pointers.size()),
                        pointers.data());
}

}  // namespace

bool CommandRecord::HasArgument(std::string_view argument) const {
  return std::ranges::count(arguments, argument) > 0;
}

World::World(uint64_t seed, bool prints_trace)
    : seed_(seed), prints_trace_(prints_trace), simulator_(seed) {}

World::~World() {
  for (const std::string& name : file_names_) std::filesystem::remove_all(name);
}

// The thresholds are small, so that a run has snapshots, log truncation and replaced nodes.
void World::CreateCluster(const std::function<void(size_t index, NodeOptions&)>& configure_node) {
  Random& random = simulator_.GetRandom();
  const size_t node_count = random.GenerateBetween(random.GenerateBool(0.5) ? 3 : 5, 6);
  const uint32_t replica_count = node_count >= 5 && random.GenerateBool(0.08) ? 5 : 3;
  domain_count_ = random.GenerateBool(0.6) ? replica_count : node_count;
  const uint64_t snapshot_bytes =
      random.GenerateBool(0.5) ? random.GenerateBetween(8 << 10, 64 << 10) : 1 << 20;
  const Duration replacement_delay =
      random.GenerateBool(0.25) ? random.GenerateDuration(1s, 5s) : 20s;
  const auto configure = [=, this](size_t index, NodeOptions& options) {
    options.resolve_seeds = [this, first_seeds = options.resolve_seeds()] {
      return cluster_ == nullptr ? first_seeds : cluster_->GetAddresses();
    };
    options.replacement_delay = replacement_delay;
    options.raft.min_snapshot_log_bytes = snapshot_bytes;
    options.raft.max_cached_bytes = snapshot_bytes / 2;
    options.log.segment_bytes = 64 << 10;
    options.log.reserve_bytes = 128 << 10;
    configure_node(index, options);
  };
  cluster_ = std::make_unique<SimulatedCluster>(
      simulator_, ClusterOptions{node_count, replica_count, domain_count_, configure});
  observer_ = std::make_unique<StateObserver>(simulator_, *cluster_);
  faults_ = std::make_unique<FaultTable>(simulator_, *cluster_);
  clients_ = std::make_unique<ClientPool>(simulator_, *cluster_);
  observer_->shard_changed.Subscribe([this](const ShardView& before, const ShardView& after) {
    if (before.intents.size() == after.intents.size() &&
        before.partitions.size() == after.partitions.size() &&
        before.transactions.size() == after.transactions.size()) {
      return;
    }
    for (auto& [actor, shard] : step_waiters_) {
      if (!simulator_.GetRandom().GenerateBool(0.25)) continue;
      shard = after.id;
      actor->Wake();
    }
  });
  Trace("{} nodes in {} domains, {} replicas, replacement after {:.1f} s", node_count,
        domain_count_, replica_count, ToSeconds(replacement_delay));
}

void World::SkipTime(Actor& actor, Duration duration) {
  Trace("skipping {:.0f} s", ToSeconds(duration));
  for (int step = 0; step <= WatermarkClock::kRetention / WatermarkClock::kSampleInterval + 1;
       ++step) {
    simulator_.SkipTime(duration);
    skipped_time_ += std::exchange(duration, WatermarkClock::kSampleInterval);
    faults_->EndFault(faults_->AddFault([] {}));
    actor.Sleep(2ms);
  }
}

void World::ExtendActivePhase(Duration min_remaining_time) {
  if (IsActive()) active_end_ = std::max(active_end_, GetRunningTime() + min_remaining_time);
}

void World::ExtendForLongOutage(Duration outage_duration) {
  ExtendActivePhase(outage_duration + kOutageMargin);
}

bool World::SleepWhileActive(Actor& actor, Duration duration) {
  for (const Duration end = GetRunningTime() + duration; IsActive() && GetRunningTime() < end;) {
    actor.Sleep(std::min(end - GetRunningTime(), kPhasePollInterval));
  }
  return IsActive();
}

ShardId World::WaitForShardStep(Actor& actor, Duration timeout) {
  const auto waiter = step_waiters_.emplace(
      step_waiters_.end(), &actor,
      simulator_.GetRandom().GenerateBetween(kFirstShard, observer_->shards().size()));
  actor.Block(timeout);
  const ShardId shard = waiter->second;
  step_waiters_.erase(waiter);
  return shard;
}

TimePoint World::GetStableSince() const {
  return std::max(faults_->GetLastDisturbanceTime(), observer_->last_transition_time());
}

const ClusterMap* World::FindNewestMap() {
  const ClusterMap* newest = nullptr;
  for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
    const ClusterMember* node = cluster_->FindMember(index);
    if (node == nullptr) continue;
    const ClusterMap& map = node->map_copy().map();
    if (newest == nullptr || map.version() > newest->version()) newest = &map;
  }
  return newest;
}

std::set<size_t> World::FindVoterIndexes(GroupId group) {
  std::vector<NodeId> voters;
  if (observer_->shards().contains(group)) {
    voters = observer_->shards().at(group).voters;
  } else if (const ClusterMap* map = FindNewestMap();
             map != nullptr && map->FindGroup(group) != nullptr) {
    std::ranges::copy(map->FindGroup(group)->observed().voters(), std::back_inserter(voters));
  }
  std::set<size_t> indexes;
  for (const NodeId voter : voters) {
    if (const std::optional<size_t> index = cluster_->FindIndex(voter)) indexes.insert(*index);
  }
  return indexes;
}

ClientConfig World::CreateClientConfig(SimulatedCluster& target) {
  ClientConfig config;
  for (const Address& address : target.GetAddresses()) config.seeds.push_back(address.ToString());
  std::swap(config.seeds.front(),
            config.seeds[simulator_.GetRandom().GenerateBelow(config.seeds.size())]);
  return config;
}

Actor& World::StartActor(std::function<void(Actor&)> body, SimulatedCluster* target) {
  return actors_.emplace_back(
      simulator_, CreateClientConfig(target == nullptr ? *cluster_ : *target), std::move(body));
}

CommandRecord World::RunCommand(Actor& caller, std::string_view command_line,
                                const std::function<bool()>& should_interrupt,
                                SimulatedCluster* target) {
  CommandRecord record{absl::StrSplit(std::string(command_line), ' ', absl::SkipEmpty()), Now()};
  if (has_failed()) return record;
  Trace("$ ridgeway {}", command_line);
  if (target == nullptr) command_started.Emit(record);
  const auto exit_status = std::make_shared<std::optional<int>>();
  Actor& program = StartActor(
      [&caller, exit_status, arguments = record.arguments](Actor&) {
        *exit_status = RunProgram(arguments);
        caller.Wake();
      },
      target);
  program.SetCredential(caller.principal(), caller.credential_path());
  while (should_interrupt && !*exit_status && !should_interrupt()) caller.Block(1ms);
  if (!should_interrupt || *exit_status ||
      (simulator_.GetRandom().GenerateBool(0.5) && program.Interrupt())) {
    while (!*exit_status) caller.Block(1h);
  } else {
    // Its stack must unwind by itself, so a killed program runs on until its calls time out.
    faults_->DisconnectMachine(program.address());
  }
  record.exit_status = *exit_status;
  record.output = program.standard_output();
  record.errors = program.standard_error();
  Trace("$ ridgeway {}: exit status {}\n{}{}", command_line, exit_status->value_or(-1),
        record.output, record.errors);
  if (record.exit_status == 2) Fail("usage error of '{}': {}", command_line, record.errors);
  if (target == nullptr) command_ended.Emit(record);
  return record;
}

CallRecord World::AwaitCall(Actor& actor, absl::FunctionRef<void(ClientPool::Callback)> start) {
  std::optional<CallRecord> result;
  start([&](const CallRecord& call) {
    result = call;
    actor.Wake();
  });
  while (!result) actor.Block(1h);
  return *std::move(result);
}

Result<pb::StatusReply> World::FetchStatus() {
  return Session({.config_path = "client.toml", .timeout = 2s}).GetClusterStatus();
}

bool World::TryBeginExclusiveFault() {
  return !has_exclusive_fault_ && IsSettled() && !std::exchange(has_exclusive_fault_, true);
}

void World::ForbidOtherFaults() {
  forbids_faults_ = true;
  faults_->EndAllFaults();
}

bool World::IsSettled() {
  const Result<pb::StatusReply> status = FetchStatus();
  int expected_count = 0;
  for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
    if (!faults_->IsRetired(index)) ++expected_count;
  }
  return status.ok() && status->settled() && status->nodes_size() == expected_count;
}

std::string World::CreateFileName() {
  return file_names_.emplace_back(fmt::format("{}-{}", seed_, file_names_.size()));
}

void World::RecordFailure(std::string_view message) {
  if (!has_failed())
    failure_ = fmt::format("{} (at {:.6f} s)", message, ToSeconds(GetRunningTime()));
}

void World::PrintTrace(std::string_view message) const {
  fmt::print("{:11.6f} {}\n", ToSeconds(GetRunningTime()), message);
  std::fflush(stdout);
}

void World::DrainActors() {
  RecordFailure("the run has ended");
  // An actor may start another.
  for (size_t drained_count = 0; drained_count < actors_.size();) {
    const Actor& actor = actors_[drained_count++];
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      if (!faults_->IsRetired(index)) faults_->RetireNode(index);
    }
    RIDGEWAY_CHECK(simulator_.RunUntil([&] { return actor.is_finished(); }, 24h * 1000));
  }
}

}  // namespace ridgeway::simulation
