// One host's clock is wrong by days, while hosts of several nodes crash, reboot, pause, are cut off
// and change their names. No location or trashed tree may expire before its time, and all must
// expire in the end.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>

#include "client/client_factory.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kGarbageDelay = 1h;
constexpr Duration kTrashDelay = 24h;
constexpr int kFaultCount = 25;

// Each has the host of each node.
constexpr std::string_view kLayouts[] = {"aabbcc", "aaabbb", "aaaabc", "abcabc", "aaaabb"};

// What the nodes report at their next start.
struct HostLabels {
  std::string domain;
  std::string name;
  std::string boot_id;
};

class RandomExpiryTest : public testing::TestWithParam<uint64_t> {
 protected:
  RandomExpiryTest() {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(1);
    settings.set_enabled(true);
    settings.set_delay_s(kGarbageDelay / 1s);
    EXPECT_EQ(test_.Wait(test_.StartControl(request)), ErrorCode::kOk);
  }

  // In a third of the seeds the hosts share a domain, and in half of those their name too.
  static std::map<char, HostLabels> CreateLabels() {
    std::map<char, HostLabels> labels;
    for (const std::string host : {"a", "b", "c"}) {
      labels[host[0]] = {GetParam() % 3 == 0 ? "rack" : host,
                         GetParam() % 6 == 0 ? "localhost" : host, host};
    }
    return labels;
  }

  // The client's clock is correct.
  Duration GetTrueTime() { return Duration(client_process_.GetLoop().GetWallTimeNs()); }

  void VisitMachines(char host, absl::FunctionRef<void(Machine&)> visit) {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (hosts_[index] == host) visit(cluster_.GetMachine(index));
    }
  }

  void SetClockError(Duration error) {
    const Duration step = error - std::exchange(clock_error_, error);
    VisitMachines(wrong_host_, [&](Machine& machine) { machine.JumpWallClock(step); });
  }

  void AdvanceAllClocks(Duration step) {
    client_machine_.JumpWallClock(step);
    for (size_t index = 0; index < hosts_.size(); ++index) {
      cluster_.GetMachine(index).JumpWallClock(step);
    }
  }

  void CutPower(char host) {
    VisitMachines(host, &Machine::LosePower);
    labels_[host].boot_id += '+';
  }

  void IsolateHost(char host) {
    std::vector<Address> inside;
    std::vector<Address> outside;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      (hosts_[index] == host ? inside : outside).push_back(cluster_.GetMachine(index).GetAddress());
    }
    simulator_.GetNetwork().Partition(inside, outside);
  }

  void ResumeNodes(double probability) {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (!random_.GenerateBool(probability)) continue;
      cluster_.GetMachine(index).Resume();
      if (!cluster_.GetMachine(index).IsRunning()) cluster_.StartNode(index);
    }
  }

  void RestartWithNewLabels(size_t index) {
    HostLabels& labels = labels_[hosts_[index]];
    if (random_.GenerateBool(0.8)) labels.domain += hosts_[index];
    if (random_.GenerateBool(0.8)) labels.name += hosts_[index];
    cluster_.GetMachine(index).Kill();
    cluster_.StartNode(index);
  }

  void InjectFault() {
    const size_t index = random_.GenerateBelow(hosts_.size());
    switch (random_.GenerateBelow(10)) {
      case 0:
        return SetClockError(random_.GenerateBool(0.5) ? 48h : -48h);
      case 1:
        return cluster_.GetMachine(index).Kill();
      case 2:
        return VisitMachines(hosts_[index], &Machine::Pause);
      case 3:
        return IsolateHost(hosts_[index]);
      case 4:
        return CutPower(hosts_[index]);
      case 5:
        for (const char host : hosts_) CutPower(host);
        return ResumeNodes(0.6);
      case 6:
        return RestartWithNewLabels(index);
      default:
        if (random_.GenerateBool(0.7)) simulator_.GetNetwork().Heal();
        return ResumeNodes(0.9);
    }
  }

  // Deletes a file whose object id is the removal's index, and trashes a tree of that name.
  void StartRemoval() {
    const size_t index = removal_times_.size();
    removal_times_.push_back(GetTrueTime());
    const std::string tree =
        fmt::format("/{}/{}", random_.GenerateBetween(kFirstShard, Scenario::kShardCount), index);
    client_.Create(tree + ".file", {.locations = {{1, index}}}, [=, this](const auto&) {
      client_.Delete(tree + ".file", [=, this](const auto& result) {
        if (result.ok()) queued_objects_.insert(index);
      });
    });
    client_.Mkdir(tree, {}, [=, this](const auto&) {
      client_.RemoveTree(tree, {.permanent = false}, [=, this](const auto& result) {
        if (result.ok()) trashed_paths_.insert(tree);
      });
    });
  }

  void StartCollection() {
    client_.ReadGarbage(1000, [this](const Result<GarbageBatch>& batch) {
      if (!batch.ok()) return;
      for (const Location& location : batch->locations) {
        EXPECT_GE((GetTrueTime() - removal_times_.at(location.object)) / 1s, kGarbageDelay / 1s);
        queued_objects_.erase(location.object);
      }
      client_.AcknowledgeGarbage(*batch, [](const Status&) {});
    });
  }

  void RunCollectorFor(Duration duration) {
    client_process_.GetLoop().StartTimer(duration / 2, [this] { StartCollection(); });
    simulator_.RunFor(duration);
  }

  std::set<std::string> ListTrashedPaths() {
    std::set<std::string> paths;
    for (const TrashedTree& tree : test_.ListTrash()) paths.insert(tree.path);
    return paths;
  }

  const std::string_view hosts_ = kLayouts[GetParam() % std::size(kLayouts)];
  std::map<char, HostLabels> labels_ = CreateLabels();
  std::vector<Duration> removal_times_;
  std::set<uint64_t> queued_objects_;
  std::set<std::string> trashed_paths_;
  Scenario test_{GetParam(), [this](size_t index, NodeOptions& options) {
                   const HostLabels& labels = labels_[hosts_[index]];
                   options.failure_domain = labels.domain;
                   options.process.set_host_name(labels.name);
                   options.process.set_boot_id(labels.boot_id);
                 }};
  Simulator& simulator_ = test_.simulator();
  SimulatedCluster& cluster_ = test_.cluster();
  Random& random_ = simulator_.GetRandom();
  Machine& client_machine_ = simulator_.AddMachine();
  Process& client_process_ = client_machine_.Start();
  AsyncClient& client_ = client_process_.Adopt(
      CreateAsyncClient(client_process_.GetLoop(), client_process_.CreateClientTransport(),
                        {cluster_.GetAddresses()}, {}));
  const char wrong_host_ = hosts_[random_.GenerateBelow(hosts_.size())];
  Duration clock_error_{};
};

TEST_P(RandomExpiryTest, OneWrongClockExpiresNothingEarly) {
  SetClockError(random_.GenerateBool(0.7) ? 48h : -48h);
  for (int count = 0; count < kFaultCount; ++count) {
    for (uint64_t step_count = random_.GenerateBetween(1, 4); step_count > 0; --step_count) {
      client_process_.GetLoop().StartTimer({}, [this] { StartRemoval(); });
      RunCollectorFor(random_.GenerateDuration(10ms, random_.GenerateBool(0.05) ? 60s : 2s));
    }
    InjectFault();
  }
  // The trash expires five minutes after the clocks have passed its time.
  ResumeNodes(0.7);
  RunCollectorFor(6min);
  simulator_.GetNetwork().Heal();
  ResumeNodes(1);
  SetClockError({});
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  RunCollectorFor(20s);
  EXPECT_THAT(queued_objects_, testing::Not(testing::IsEmpty()));

  AdvanceAllClocks(kTrashDelay - 1h);
  RunCollectorFor(6min);
  EXPECT_THAT(trashed_paths_, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(ListTrashedPaths(), testing::IsSupersetOf(trashed_paths_));

  AdvanceAllClocks(100h);  // The wrong clock may have advanced the issue time.
  RunCollectorFor(7min);
  EXPECT_THAT(queued_objects_, testing::IsEmpty());
  EXPECT_THAT(ListTrashedPaths(), testing::IsEmpty());
}

uint64_t GetSeedCount() {
  const char* text = std::getenv("RIDGEWAY_EXPIRY_SEED_COUNT");
  return text == nullptr ? 15 : std::stoull(text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomExpiryTest, testing::Range<uint64_t>(1, GetSeedCount() + 1),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace ridgeway::simulation
