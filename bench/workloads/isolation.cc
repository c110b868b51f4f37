#include "bench/workloads/isolation.h"

#include <algorithm>
#include <csignal>
#include <map>

#include "base/check.h"
#include "base/errors.h"
#include "bench/workloads/fault_domain.h"
#include "bench/workloads/final_pass.h"
#include "bench/workloads/mixed_traffic.h"
#include "bench/workloads/plans.h"
#include "bench/workloads/resume_guard.h"
#include "client/control.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kMaxDirectoryCount = 2000;
constexpr uint64_t kControlConcurrency = 64;
constexpr double kNewClientsPerSecond = 100;

class IsolationWorkload : public Workload {
 public:
  IsolationWorkload(Generator& generator, const NamespaceModel& model)
      : generator_(generator),
        model_(model),
        options_(generator.options()),
        fault_period_(generator.plan().phases[kIsolationFaultPhase].period),
        new_client_reads_(generator, model, TrafficClass::kNewClient),
        overload_reads_(generator, model, TrafficClass::kOverload) {}

  Status Prepare() override {
    RIDGEWAY_RETURN_IF_ERROR(generator_.ConnectClients(model_.root_path()));
    RIDGEWAY_RETURN_IF_ERROR(LocateDirectories());
    pb::ControlRequest request;
    request.mutable_status();
    RIDGEWAY_ASSIGN_OR_RETURN(reply, generator_.CallCluster(request));
    const pb::StatusReply& status = reply.status();
    RIDGEWAY_ASSIGN_OR_RETURN(target, ChooseTarget(status));
    const auto fault = static_cast<IsolationFault>(
        std::ranges::find(kIsolationFaultNames, options_.fault) - kIsolationFaultNames.begin());
    const FaultDomain domain(status, target, fault);
    if (GetTrafficShare() > 0) AddTraffic(status, domain);
    if (fault == IsolationFault::kOverload) return AddOverload(target.id());
    if (generator_.client_range().begin != 0) return Status();
    RIDGEWAY_ASSIGN_OR_RETURN(pids, domain.FindProcesses());
    RIDGEWAY_RETURN_IF_ERROR(resume_guard_.Start(pids));
    AddSignal(fault_period_.begin, pids, SIGSTOP);
    AddSignal(fault_period_.end, pids, SIGCONT);
    return Status();
  }

  void Verify() override {
    for (const auto& [traffic_class, traffic] : traffic_) {
      VerifyWrites(generator_, model_, traffic.writes.ledger());
    }
  }

  void CleanUp() override {
    for (const auto& [traffic_class, traffic] : traffic_) {
      RemoveWrittenEntries(generator_, model_, traffic.writes.ledger());
    }
  }

 private:
  struct ClassTraffic {
    ClassTraffic(Generator& generator, const NamespaceModel& model, TrafficClass traffic_class)
        : reads(generator, model, traffic_class), writes(generator, model, traffic_class) {}

    ReadTraffic reads;
    WriteTraffic writes;
  };

  using Directories = std::vector<uint32_t>;

  // The overload of a shard comes from the last three fifths of the clients, and so from other
  // processes. Otherwise the generator's own lateness would count for the other shards.
  IndexRange GetOverloadClients() const {
    return {options_.client_count * 2 / 5, options_.client_count};
  }

  // Returns the part of `clients` that this process has.
  double GetShare(IndexRange clients) const {
    const IndexRange own = generator_.client_range();
    const uint64_t count = std::clamp(own.end, clients.begin, clients.end) -
                           std::clamp(own.begin, clients.begin, clients.end);
    return static_cast<double>(count) / static_cast<double>(clients.size());
  }

  double GetTrafficShare() const {
    if (options_.fault != "overload" || options_.target == "controller")
      return generator_.GetRateShare(1);
    return GetShare({0, std::max<uint64_t>(GetOverloadClients().begin, 1)});
  }

  Result<pb::LocateReply> LocatePath(std::string_view path) {
    pb::ControlRequest request;
    request.mutable_locate()->set_path(std::string(path));
    RIDGEWAY_ASSIGN_OR_RETURN(reply, generator_.CallCluster(request));
    return reply.locate();
  }

  // Every process takes the same sample, without the directories that span several shards.
  Status LocateDirectories() {
    const uint64_t count = model_.directories().size();
    for (uint64_t directory = 0; directory < count; directory += count / kMaxDirectoryCount + 1) {
      RIDGEWAY_ASSIGN_OR_RETURN(location, LocatePath(model_.GetDirectoryPath(directory)));
      if (location.fragments_size() != 1) continue;
      directories_by_shard_[location.fragments(0).shard()].push_back(directory);
    }
    return Status();
  }

  Result<pb::GroupStatus> ChooseTarget(const pb::StatusReply& status) {
    if (options_.target == "controller") return status.controller();
    RIDGEWAY_ASSIGN_OR_RETURN(root, LocatePath("/"));
    for (const pb::GroupStatus& shard : status.shards()) {
      const bool is_root = shard.id() == root.owner().shard();
      if (options_.target == "root" ? is_root
                                    : !is_root && directories_by_shard_.contains(shard.id())) {
        return shard;
      }
    }
    return MakeArgumentError("only the root's shard has directories; use more --entries");
  }

  // Every shard gets the same rate.
  void AddTraffic(const pb::StatusReply& status, const FaultDomain& domain) {
    Schedule& schedule = generator_.schedule();
    const Period run{0s, generator_.plan().duration()};
    const double shard_count = static_cast<double>(directories_by_shard_.size());
    for (const pb::GroupStatus& shard : status.shards()) {
      const auto found = directories_by_shard_.find(shard.id());
      if (found == directories_by_shard_.end()) continue;
      const Directories& directories = found->second;
      const TrafficClass traffic_class = domain.ClassifyShard(shard);
      ClassTraffic& traffic =
          traffic_.try_emplace(traffic_class, generator_, model_, traffic_class).first->second;
      schedule.AddPoisson(run, GetTrafficShare() * options_.rate / shard_count,
                          [this, &directories, &traffic](Duration time) {
                            SendRequest(traffic, GenerateFile(directories), time);
                          });
      if (traffic_class == TrafficClass::kTarget) continue;
      // Each keeps a socket until the end, so their number follows that of the other clients.
      const double new_client_rate =
          std::min(kNewClientsPerSecond,
                   static_cast<double>(options_.client_count) / options_.duration_s / 2);
      schedule.AddPoisson(run, GetTrafficShare() * new_client_rate / shard_count,
                          [this, &directories](Duration time) {
                            new_client_reads_.LookUpFile(generator_.clients().AddExtraClient(),
                                                         GenerateFile(directories), time);
                          });
    }
  }

  void SendRequest(ClassTraffic& traffic, FilePosition file, Duration time) {
    if (generator_.random().GenerateChance(kPeakWriteShare)) {
      return traffic.writes.CreateEntry(EntryType::kFile, file.directory, time);
    }
    traffic.reads.LookUpFile(generator_.GenerateClient(), file, time);
  }

  // The load goes to one file, so that no split can spread it.
  Status AddOverload(GroupId target) {
    if (target == kControllerGroup) {
      generator_.schedule().AddCounted({fault_period_.begin, fault_period_.begin + 1ms},
                                       kControlConcurrency, [this](Duration) { CallController(); });
      return Status();
    }
    const auto found = directories_by_shard_.find(target);
    if (found == directories_by_shard_.end()) {
      return MakeArgumentError("shard {} has no directory of the namespace", target);
    }
    const double share = GetShare(GetOverloadClients());
    if (share == 0) return Status();
    generator_.schedule().AddPoisson(
        fault_period_, share * GetIsolationOverloadRate(options_),
        [this, file = FilePosition{found->second.front(), 0}](Duration time) {
          overload_reads_.LookUpFile(generator_.GenerateClient(), file, time);
        });
    return Status();
  }

  // Repeats a request that only the controller answers, until the fault ends.
  void CallController() {
    if (generator_.Now() >= fault_period_.end) return;
    pb::ControlRequest request;
    request.mutable_events();
    generator_.BeginTask();
    SendControlRequest(generator_.clients().GetClient(0), request, generator_.timeout(),
                       [this](const Result<pb::ControlReply>&) {
                         ++generator_.measurements().counters["controller_requests"];
                         generator_.EndTask();
                         CallController();
                       });
  }

  void AddSignal(Duration time, const std::vector<pid_t>& pids, int signal_number) {
    generator_.schedule().AddEvent(time, [pids, signal_number](Duration) {
      for (const pid_t pid : pids) kill(pid, signal_number);
    });
  }

  FilePosition GenerateFile(const Directories& directories) {
    Random& random = generator_.random();
    const uint32_t directory = directories[random.GenerateBelow(directories.size())];
    return {directory, static_cast<uint32_t>(
                           random.GenerateBelow(model_.directories()[directory].file_count))};
  }

  Generator& generator_;
  const NamespaceModel& model_;
  const RunOptions& options_;
  const Period fault_period_;
  std::map<ShardId, Directories> directories_by_shard_;
  std::map<TrafficClass, ClassTraffic> traffic_;
  ReadTraffic new_client_reads_;
  ReadTraffic overload_reads_;
  ResumeGuard resume_guard_;
};

}  // namespace

std::unique_ptr<Workload> CreateIsolationWorkload(Generator& generator,
                                                  const NamespaceModel& model) {
  return std::make_unique<IsolationWorkload>(generator, model);
}

}  // namespace ridgeway::bench
