#include "simulation/bursts/burst_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"
#include "client/client_factory.h"
#include "node/rpc/peer_envelope.h"
#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kFilesPerShard = 64;
constexpr ShardId kHotReadShard = 3;
constexpr Duration kWarmUpTime = 1s;
constexpr Duration kTimelineInterval = 250ms;

class BurstRun {
 public:
  explicit BurstRun(const BurstOptions& options)
      : options_(options),
        simulator_(options.seed),
        cluster_(simulator_, {.node_count = options.node_count}),
        client_machine_(simulator_.AddMachine()),
        client_process_(client_machine_.Start()),
        printed_cpu_times_(options.node_count) {}

  BurstResult Run() {
    RIDGEWAY_CHECK(cluster_.WaitUntilSettled());
    CreateNamespace();
    SlowDownCluster();
    const uint64_t setup_attempt_count = CountAttempts();
    const Duration warm_up_time = options_.starts_idle ? 1us : kWarmUpTime;
    burst_start_ = simulator_.Now() + warm_up_time;
    PollForReadPlan();
    const TimePoint burst_end = burst_start_ + FromSeconds(options_.burst_s);
    const TimePoint end = burst_end + FromSeconds(options_.recovery_s);
    const auto node_count = static_cast<double>(options_.node_count);
    ScheduleArrival(options_.background_load * node_count, end, &BurstRun::SendBackgroundRequest);
    simulator_.RunFor(warm_up_time);
    PrintTimelineRow(warm_up_time);

    for (size_t index = 0; index < options_.starved_node_count; ++index) {
      StarveMachine(cluster_.GetMachine(index), burst_end);
    }
    if (options_.starves_clients) StarveMachine(client_machine_, burst_end);
    ScheduleArrival(options_.surge_load * node_count, burst_end, &BurstRun::SendBackgroundRequest);
    ScheduleArrival(options_.hot_read_load, burst_end, &BurstRun::SendHotRead);
    clients_[0]->Mkdir("/data-2/checkpoint", {},
                       TrackRequest(BurstClass::kWrite, [this, burst_end] {
                         ScheduleArrival(options_.checkpoint_load / 1.5, burst_end,
                                         &BurstRun::WriteCheckpointFile);
                       }));
    while (simulator_.Now() < end || pending_count_ > 0) {
      simulator_.RunFor(kTimelineInterval);
      PrintTimelineRow(kTimelineInterval);
    }
    for (size_t index = 0; index < options_.node_count; ++index) {
      result_.relayed_read_count +=
          cluster_.FindMember(index)->GetMetrics().hot_reads.relayed_read_count;
    }
    for (const AsyncClient* client : clients_) {
      result_.timeout_count += client->GetStatistics().timeout_count;
      result_.route_query_count += client->GetStatistics().route_query_count;
    }
    result_.attempt_count = CountAttempts() - setup_attempt_count;
    return std::move(result_);
  }

 private:
  // Records the result of a request, and calls `on_success`, if set, unless it failed.
  struct Completion {
    void operator()(const auto& result) {
      --run->pending_count_;
      run->result_.samples.push_back(
          {traffic_class, !result.ok(), start - run->burst_start_, run->simulator_.Now() - start});
      if (result.ok() && on_success) on_success();
    }

    BurstRun* run;
    BurstClass traffic_class;
    TimePoint start;
    std::function<void()> on_success;
  };

  Completion TrackRequest(BurstClass traffic_class, std::function<void()> on_success = nullptr) {
    ++pending_count_;
    return {this, traffic_class, simulator_.Now(), std::move(on_success)};
  }

  void WaitForRequests() {
    RIDGEWAY_CHECK(simulator_.RunUntil([this] { return pending_count_ == 0; }, 60s));
    RIDGEWAY_CHECK(std::ranges::none_of(result_.samples, &BurstResult::Sample::has_failed));
    result_.samples.clear();
  }

  uint64_t CountAttempts() const {
    uint64_t attempt_count = 0;
    for (const AsyncClient* client : clients_)
      attempt_count += client->GetStatistics().attempt_count;
    return attempt_count;
  }

  void AddClient() {
    clients_.push_back(&client_process_.Adopt(
        CreateAsyncClient(client_process_.GetLoop(), client_process_.CreateClientTransport(),
                          {cluster_.GetAddresses()}, {})));
  }

  // Creates one directory on each shard, and clients that have the routes.
  void CreateNamespace() {
    AddClient();
    for (size_t shard = 1; shard <= options_.node_count; ++shard) {
      pb::ControlRequest request;
      request.mutable_migrate()->set_path(fmt::format("/data-{}", shard));
      request.mutable_migrate()->set_destination(shard);
      clients_[0]->Mkdir(request.migrate().path(), {}, TrackRequest(BurstClass::kWrite));
      WaitForRequests();
      RIDGEWAY_CHECK(cluster_.Control(request).ok());
      for (size_t index = 0; index < kFilesPerShard; ++index) {
        clients_[0]->Create(fmt::format("/data-{}/file-{}", shard, index), {},
                            TrackRequest(BurstClass::kWrite));
      }
      WaitForRequests();
    }
    simulator_.RunFor(65s);  // Longer than the balancer's cooldown after a manual migration.
    while (clients_.size() < options_.client_count) {
      AddClient();
      clients_.back()->Lookup("/", {}, TrackRequest(BurstClass::kLookup));
      WaitForRequests();
    }
  }

  void SlowDownCluster() {
    const Duration round_trip = FromSeconds(options_.round_trip_ms / 1000);
    simulator_.GetNetwork().GetConditions() = {.min_latency = round_trip / 4,
                                               .max_latency = round_trip * 3 / 4,
                                               .reorder_probability = options_.delayed_share};
    const Duration lookup_cost = FromSeconds(1 / options_.node_capacity);
    // A lookup and its reply have about 50 bytes together.
    simulator_.GetCpuCosts() = {.client_frame = lookup_cost * 40 / 100,
                                .client_reply = lookup_cost * 55 / 100,
                                .peer_message = lookup_cost / 8,
                                .byte = lookup_cost / 1000};
    for (size_t index = 0; index < options_.node_count; ++index) {
      GetNodeLoop(index).SetBatchingInterval(100us);
      if (options_.thread_count > 0) GetNodeLoop(index).ModelThreads(options_.thread_count);
      if (options_.max_stall_ms > 0) ScheduleStall(cluster_.GetMachine(index));
    }
    simulator_.GetNetwork().SetFilter([this](const Message& message) {
      CountMessage(message);
      return !IsLost(message);
    });
  }

  bool IsLost(const Message& message) {
    const Duration elapsed = simulator_.Now() - burst_start_;
    if (elapsed < 0s || elapsed >= FromSeconds(options_.burst_s)) return false;
    if (options_.lost_share > 0 && message.kind == MessageKind::kClientRequest &&
        simulator_.GetRandom().GenerateBool(options_.lost_share)) {
      return true;
    }
    if (options_.loss == BurstLoss::kNone) return false;
    if (options_.loss == BurstLoss::kNode) {
      const Address& node = cluster_.GetMachine(options_.node_count - 1).GetAddress();
      return message.source == node || message.destination == node;
    }
    return message.kind == MessageKind::kClientRequest &&
           (options_.loss == BurstLoss::kClients || message.group == kHotReadShard);
  }

  void ScheduleStall(Machine& machine) {
    Random& random = simulator_.GetRandom();
    const Duration max_stall = FromSeconds(options_.max_stall_ms / 1000);
    const Duration stall = random.GenerateDuration(0ns, max_stall);
    const bool is_pause = random.GenerateBool(0.25);
    simulator_.Schedule(random.GenerateDuration(0ns, 4 * max_stall), [=, this, &machine] {
      is_pause ? machine.Pause()
               : simulator_.GetNetwork().StallDelivery(machine.GetAddress(), stall);
      simulator_.Schedule(stall, [this, &machine] {
        machine.Resume();
        ScheduleStall(machine);
      });
    });
  }

  void StarveMachine(Machine& machine, TimePoint end) {
    if (simulator_.Now() >= end) return;
    const auto generate_duration = [this](double mean_ms) {
      const Duration mean = FromSeconds(mean_ms / 1000);
      return simulator_.GetRandom().GenerateDuration(mean / 2, mean * 3 / 2);
    };
    const Duration pause = generate_duration(options_.mean_pause_ms);
    machine.Pause();
    simulator_.Schedule(pause, [&machine] { machine.Resume(); });
    simulator_.Schedule(pause + generate_duration(options_.mean_run_ms),
                        [this, &machine, end] { StarveMachine(machine, end); });
  }

  void PollForReadPlan() {
    if (cluster_.FindMember(0)->GetMetrics().hot_reads.hot_shard_count > 0) {
      result_.first_plan_delay = simulator_.Now() - burst_start_;
      return;
    }
    simulator_.Schedule(5ms, [this] { PollForReadPlan(); });
  }

  SimulatedLoop& GetNodeLoop(size_t index) {
    return cluster_.GetMachine(index).GetProcess()->GetLoop();
  }

  // Calls `send` at Poisson arrivals until `end`. Those during a pause of the clients follow it.
  void ScheduleArrival(double load, TimePoint end, void (BurstRun::*send)()) {
    ScheduleArrivalAfter(simulator_.Now(), load, end, send);
  }

  void ScheduleArrivalAfter(TimePoint previous_time, double load, TimePoint end,
                            void (BurstRun::*send)()) {
    if (load <= 0 || previous_time >= end) return;
    const double uniform = static_cast<double>(GenerateBelow(1 << 30) + 1) / (1 << 30);
    const TimePoint time =
        previous_time + FromSeconds(-std::log(uniform) / (load * options_.node_capacity));
    client_process_.GetLoop().StartTimer(std::max(time - simulator_.Now(), 0ns), [=, this] {
      (this->*send)();
      ScheduleArrivalAfter(time, load, end, send);
    });
  }

  uint64_t GenerateBelow(uint64_t limit) { return simulator_.GetRandom().GenerateBelow(limit); }
  uint64_t GenerateShard() { return GenerateBelow(options_.node_count) + 1; }
  AsyncClient& GenerateClient() { return *clients_[GenerateBelow(clients_.size())]; }

  void LookUpFile(BurstClass traffic_class, uint64_t shard) {
    const std::string path = fmt::format("/data-{}/file-{}", shard, GenerateBelow(kFilesPerShard));
    GenerateClient().Lookup(path, {}, TrackRequest(traffic_class));
  }

  // Creates `path`, and renames it unless `destination` is empty.
  void WriteFile(BurstClass traffic_class, const std::string& path,
                 const std::string& destination) {
    AsyncClient& client = GenerateClient();
    client.Create(path, {}, TrackRequest(traffic_class, [=, this, &client] {
                    if (destination.empty()) return;
                    client.Rename(path, destination, {}, TrackRequest(traffic_class));
                  }));
  }

  void SendBackgroundRequest() {
    const uint64_t shard = GenerateShard();
    if (GenerateBelow(20) != 0) return LookUpFile(BurstClass::kLookup, shard);
    // A fifth of the writes are renames, and a fifth of those go to a random shard.
    const uint64_t destination_shard = GenerateBelow(5) == 0 ? GenerateShard() : shard;
    ++file_count_;
    WriteFile(BurstClass::kWrite, fmt::format("/data-{}/new-{}", shard, file_count_),
              GenerateBelow(4) == 0
                  ? fmt::format("/data-{}/renamed-{}", destination_shard, file_count_)
                  : "");
  }

  void SendHotRead() {
    const Duration interval = FromSeconds(options_.hot_read_move_s);
    const uint64_t move_count = interval == 0s ? 0 : (simulator_.Now() - burst_start_) / interval;
    LookUpFile(BurstClass::kHotRead,
               (kHotReadShard - 1 + 3 * move_count) % options_.node_count + 1);
  }

  void WriteCheckpointFile() {
    const std::string path = fmt::format("/data-2/checkpoint/part-{}", ++file_count_);
    if (GenerateBelow(2) == 0) return WriteFile(BurstClass::kCheckpoint, path, "");
    WriteFile(BurstClass::kCheckpoint, path + ".tmp", path);
  }

  void CountMessage(const Message& message) {
    if (message.kind == MessageKind::kClientRequest) {
      ++message_counts_.requests;
    } else if (message.kind != MessageKind::kClientReply) {
      std::string_view bytes = message.bytes;
      const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(bytes);
      const bool is_raft = envelope && envelope->channel == PeerChannel::kRaft;
      ++(is_raft ? message_counts_.raft : message_counts_.other_peer);
    }
  }

  // Prints the CPU use and the message rates of the last `interval`.
  void PrintTimelineRow(Duration interval) {
    if (!options_.prints_timeline) return;
    const double seconds = ToSeconds(interval);
    std::vector<double> loads;
    for (size_t index = 0; index < options_.node_count; ++index) {
      const Duration total = GetNodeLoop(index).total_cpu_time();
      loads.push_back(ToSeconds(total - std::exchange(printed_cpu_times_[index], total)) / seconds);
    }
    const MessageCounts counts = std::exchange(message_counts_, {});
    fmt::print(
        "{:5.2f} s: CPU mean {:.2f} max {:.2f}, {} nodes saturated, {} requests pending; "
        "messages/s: "
        "{:.0f} client, {:.0f} Raft, {:.0f} other\n",
        ToSeconds(simulator_.Now() - burst_start_),
        std::reduce(loads.begin(), loads.end()) / static_cast<double>(loads.size()),
        std::ranges::max(loads),
        std::ranges::count_if(loads, [](double load) { return load > 0.95; }), pending_count_,
        counts.requests / seconds, counts.raft / seconds, counts.other_peer / seconds);
  }

  struct MessageCounts {
    double requests = 0;
    double raft = 0;
    double other_peer = 0;
  };

  const BurstOptions options_;
  Simulator simulator_;
  SimulatedCluster cluster_;
  Machine& client_machine_;
  Process& client_process_;
  std::vector<AsyncClient*> clients_;
  TimePoint burst_start_;
  size_t pending_count_ = 0;
  uint64_t file_count_ = 0;
  MessageCounts message_counts_;
  std::vector<Duration> printed_cpu_times_;
  BurstResult result_;
};

}  // namespace

LatencySummary BurstResult::Summarize(BurstClass traffic_class, Duration begin,
                                      Duration end) const {
  std::vector<Duration> latencies;
  size_t failed_count = 0;
  for (const Sample& sample : samples) {
    if (sample.traffic_class != traffic_class || sample.start < begin || sample.start >= end) {
      continue;
    }
    latencies.push_back(sample.latency);
    if (sample.has_failed) ++failed_count;
  }
  if (latencies.empty()) return {};
  std::ranges::sort(latencies);
  const size_t count = latencies.size();
  return {count, failed_count, latencies[count / 2], latencies[count * 99 / 100], latencies.back()};
}

double BurstResult::GetGoodput(Duration begin, Duration end) const {
  const auto count = std::ranges::count_if(samples, [&](const Sample& sample) {
    const Duration end_time = sample.start + sample.latency;
    return !sample.has_failed && end_time >= begin && end_time < end;
  });
  return static_cast<double>(count) / ToSeconds(end - begin);
}

Duration BurstResult::GetDrainTime(Duration time) const {
  Duration drain_time{};
  for (const Sample& sample : samples) {
    if (sample.start < time)
      drain_time = std::max(drain_time, sample.start + sample.latency - time);
  }
  return drain_time;
}

BurstResult RunBurst(const BurstOptions& options) { return BurstRun(options).Run(); }

}  // namespace ridgeway::simulation
